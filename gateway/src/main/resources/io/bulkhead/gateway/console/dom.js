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

export const describeAlarm = (alarm) => [
  createElement("strong", {}, `${alarm.kind} ${alarm.subject}`),
  createElement("div", {}, alarm.detail),
  ...alarm.elements.map(({ id, detail }) => createHint(`${id}: ${detail}`)),
];

/** Creates a definition list from [term, value] pairs, and omits those with an empty value. */
export function createDefinitions(pairs) {
  const items = pairs
    .filter(([, value]) => value !== "")
    .flatMap(([term, value]) => [createElement("dt", {}, term), createElement("dd", {}, value)]);
  return createElement("dl", {}, ...items);
}

/** Keeps the present children if nothing changed, so that a refresh loses no click, focus or text selection. */
export function updateChildren(parent, children) {
  const present = [...parent.childNodes];
  if (present.length !== children.length || children.some((child, index) => !child.isEqualNode(present[index]))) {
    parent.replaceChildren(...children);
  }
}

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatLatency = (latencyUs) => `${(latencyUs / 1000).toFixed(latencyUs % 10 === 0 ? 2 : 3)} ms`;
export const formatTime = (timeMs) => new Date(timeMs).toLocaleString("sv-SE");
export const formatPath = (path) => `${path.domains.join(" › ")} (${formatLatency(path.latency_us)})`;
