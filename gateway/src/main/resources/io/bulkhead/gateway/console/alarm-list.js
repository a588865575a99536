import {
  createElement,
  createHint,
  createLink,
  createStateLabel,
  describeAlarm,
  findFlowFilter,
  formatTime,
  updateChildren,
} from "./dom.js";
import { FORMS } from "./forms.js";

const SEVERITIES = ["critical", "major", "minor", "warning"];

/** The active alarms by severity, and then newest first. While the pointer is over the list, no row takes the position of another. */
export class AlarmList {
  #list = document.getElementById("alarms");
  #createFormButton;
  #onFilter;
  #shownAlarms = [];

  constructor(createFormButton, onFilter) {
    this.#onFilter = onFilter;
    this.#createFormButton = createFormButton;
  }

  showAlarms(alarms) {
    const sorted = alarms.toSorted((a, b) => SEVERITIES.indexOf(a.severity) - SEVERITIES.indexOf(b.severity));
    this.#shownAlarms = this.#list.matches(":hover") ? this.#keepOrder(sorted) : sorted;
    const items = this.#shownAlarms.map((alarm) => this.#createItem(alarm));
    updateChildren(this.#list, items.length > 0 ? items : [createHint("None.")]);
  }

  /** Keeps the rows of the alarms that have ended, and appends the new ones. */
  #keepOrder(alarms) {
    const alarmsById = new Map(this.#shownAlarms.map((alarm) => [alarm.id, { ...alarm, state: "cleared" }]));
    alarms.forEach((alarm) => alarmsById.set(alarm.id, alarm));
    return [...alarmsById.values()];
  }

  #createItem(alarm) {
    const filter = findFlowFilter(alarm);
    return createElement(
      "li",
      { id: `alarm-${alarm.id}` },
      alarm.state === "raised" && this.#createFormButton(FORMS.acknowledge, { alarm }),
      ...describeAlarm(alarm),
      filter && createLink("List the flows", () => this.#onFilter(filter)),
      createElement(
        "div",
        { className: "hint" },
        createStateLabel(alarm.state),
        alarm.acknowledged_by ? ` by ${alarm.acknowledged_by}` : "",
        `, since ${formatTime(alarm.raised_at_ms)}`,
      ),
    );
  }
}
