/** Creates an element. String children become text nodes, so that data from the API is never parsed as markup. */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

export const createStateLabel = (state) => createElement("span", { className: `state ${state}` }, state);

export const createHealthLabel = ({ health, health_cause: cause }) =>
  createElement("span", {}, createStateLabel(health), cause ? ` (${cause})` : "");

export const createHint = (text) => createElement("div", { className: "hint" }, text);

export const createLink = (text, onclick) => createElement("button", { type: "button", className: "link", onclick }, text);

export const createButtonRow = (...buttons) => createElement("div", { className: "buttons" }, ...buttons);

export const createList = (title, items) =>
  items.length > 0 ? [createElement("h3", {}, title), createElement("ul", {}, ...items)] : [];

const MAX_ALARM_FLOW_COUNT = 3;

/** Returns the filter that lists the flows of an alarm, or null if it is not about flows. */
export function findFlowFilter({ kind, subject }) {
  const [, priority] = subject.match(/^priority-(\d)$/) ?? [];
  return priority ? { priority, health: kind === "flow_down" ? "down" : "degraded" } : null;
}

export const describeAlarm = (alarm) => [
  createStateLabel(alarm.severity),
  createElement("strong", {}, ` ${alarm.kind} ${alarm.subject}`),
  createElement("div", {}, alarm.detail, alarm.drained ? " (under maintenance)" : ""),
  ...alarm.elements
    .slice(0, findFlowFilter(alarm) ? MAX_ALARM_FLOW_COUNT : undefined)
    .map(({ id, detail }) => createHint(`${id}: ${detail}`)),
];

/** Creates a definition list from [term, value] pairs, and omits those with an empty value. */
export function createDefinitions(pairs) {
  const items = pairs
    .filter(([, value]) => value !== "")
    .flatMap(([term, value]) => [createElement("dt", {}, term), createElement("dd", {}, value)]);
  return createElement("dl", {}, ...items);
}

const listFocusable = (parent) => [...parent.querySelectorAll("button, [tabindex]")];
const getFocusKey = (element) => `${element.closest("[id]").id} ${element.dataset.key ?? element.textContent}`;

/** Keeps the present children if nothing changed, and otherwise the focus, so that a refresh interrupts no operator. */
export function updateChildren(parent, children) {
  const present = [...parent.childNodes];
  if (present.length === children.length && children.every((child, index) => child.isEqualNode(present[index]))) {
    return;
  }
  const focused = listFocusable(parent).find((element) => element === document.activeElement);
  const focusKey = focused && getFocusKey(focused);
  parent.replaceChildren(...children);
  listFocusable(parent)
    .find((element) => getFocusKey(element) === focusKey)
    ?.focus({ preventScroll: true });
}

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatLatency = (latencyUs) => `${(latencyUs / 1000).toFixed(latencyUs % 10 === 0 ? 2 : 3)} ms`;
export const formatDuration = (durationMs) => `${formatCount(durationMs / 1000)} s`;
export const formatTime = (timeMs) => new Date(timeMs).toLocaleString("sv-SE");
export const formatPath = (path) => `${path.domains.join(" › ")} (${formatLatency(path.latency_us)})`;
