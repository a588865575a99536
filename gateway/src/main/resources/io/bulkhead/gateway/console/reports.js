import {
  createButtonRow,
  createDefinitions,
  createElement,
  createHint,
  createLink,
  createList,
  formatCount,
  formatDuration,
  formatTime,
} from "./dom.js";
import { FORMS } from "./forms.js";

const MAX_LISTED_COUNT = 100;

// A report is expensive, so its form requests it once, and its selection holds the result.

export function describeWhatIf({ element, result, timeMs }, { createFormButton, select }) {
  const groups = [
    ["Would have no path", result.stranded_flows, "down"],
    ["Would lose their standby", result.degraded_flows, "degraded"],
    ["Would be rerouted", result.rerouted_flows, ""],
  ];
  const createItem = (id) => createElement("li", {}, createLink(id, () => select({ kind: "flow", id })));
  return {
    highlighted: element.domain ? null : element,
    content: [
      createHint(`If ${element.kind} ${element.id}${element.domain ? ` in ${element.domain}` : ""} had failed at ${formatTime(timeMs)}:`),
      ...groups.map(([title, ids, state]) =>
        createElement("div", { className: ids.length > 0 ? `state ${state}` : "" }, `${title}: ${formatCount(ids.length)}`),
      ),
      createHint(result.unanswered_domains.length > 0 ? `No answer from ${result.unanswered_domains.join(", ")}.` : ""),
      createButtonRow(createFormButton(FORMS.whatIf, element), createFormButton(FORMS.drain, element)),
      ...groups.flatMap(([title, ids]) =>
        createList(
          ids.length > MAX_LISTED_COUNT ? `${title}, the first ${MAX_LISTED_COUNT}` : title,
          ids.slice(0, MAX_LISTED_COUNT).map(createItem),
        ),
      ),
    ],
  };
}

export function describeAvailability({ id, result }, { createFormButton, select }) {
  const { flow, outages } = result;
  const describeOutage = ({ start_ms: startMs, end_ms: endMs, down_ms: downMs, cause }) =>
    createElement(
      "li",
      {},
      `${formatTime(startMs)}, ${formatDuration(downMs)}`,
      createHint(endMs === null ? `${cause}; lasts beyond the period` : cause),
    );
  return {
    content: [
      createHint(`${formatTime(result.from_ms)} to ${formatTime(result.to_ms)}, as observed by ${result.gateway}`),
      createDefinitions([
        ["Availability", flow.availability_percent === null ? "unknown" : `${flow.availability_percent}% of the known time`],
        ["OK", formatDuration(flow.ok_ms)],
        ["Degraded", formatDuration(flow.degraded_ms)],
        ["Down", formatDuration(flow.down_ms)],
        ["Unknown", formatDuration(flow.unknown_ms)],
        ["Outages", formatCount(flow.outage_count)],
        ["Path failures", formatCount(flow.path_failure_count)],
      ]),
      createButtonRow(createFormButton(FORMS.availability, { id }), createLink("Show the flow", () => select({ kind: "flow", id }))),
      ...createList("Latest outages", outages.toReversed().slice(0, MAX_LISTED_COUNT).map(describeOutage)),
    ],
  };
}
