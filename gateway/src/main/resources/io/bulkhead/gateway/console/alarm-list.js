import { createElement, createHint, createStateLabel, describeAlarm, formatTime, updateChildren } from "./dom.js";
import { FORMS } from "./forms.js";

/** The active alarms, newest first. While the pointer is over the list, no row takes the position of another. */
export class AlarmList {
  #list = document.getElementById("alarms");
  #createFormButton;
  #shownAlarms = [];

  constructor(createFormButton) {
    this.#createFormButton = createFormButton;
  }

  showAlarms(alarms) {
    this.#shownAlarms = this.#list.matches(":hover") ? this.#keepOrder(alarms) : alarms;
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
    return createElement(
      "li",
      { id: `alarm-${alarm.id}` },
      alarm.state === "raised" && this.#createFormButton(FORMS.acknowledge, { alarm }),
      ...describeAlarm(alarm),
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
