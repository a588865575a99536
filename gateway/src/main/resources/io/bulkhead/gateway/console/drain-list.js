import { getJson } from "./api.js";
import { fetchDrain } from "./details.js";
import { createElement, createHint, createLink, createStateLabel, formatCount, formatTime, updateChildren } from "./dom.js";
import { FORMS } from "./forms.js";

/** Each read of a drain's progress makes the parent scan its flows. */
const MAX_PROGRESS_READ_COUNT = 8;

/** All drains, including those inside domains. A silent domain delays this list, so it has its own error message. */
export class DrainList {
  #list = document.getElementById("drains");
  #createFormButton;
  #onSelect;
  #requestCount = 0;

  constructor(createFormButton, onSelect) {
    this.#createFormButton = createFormButton;
    this.#onSelect = onSelect;
  }

  async refreshDrains() {
    const requestNumber = ++this.#requestCount;
    const items = await this.#fetchItems().catch((failure) => [createHint(`The drains are unknown: ${failure.message}`)]);
    if (requestNumber === this.#requestCount) {
      updateChildren(this.#list, items.length > 0 ? items : [createHint("None.")]);
    }
  }

  async #fetchItems() {
    const { drains, unanswered_domains: unansweredDomains } = await getJson("/v1/drains");
    const items = [];
    for (const drain of drains.toSorted((a, b) => b.created_at_ms - a.created_at_ms)) {
      const element = { kind: drain.kind, id: drain.id, domain: drain.domain ?? "" };
      const progress = items.length < MAX_PROGRESS_READ_COUNT ? await describeProgress(element) : [];
      items.push(this.#createItem(drain, element, progress));
    }
    return unansweredDomains.length > 0 ? [...items, createHint(`No answer from ${unansweredDomains.join(", ")}.`)] : items;
  }

  #createItem(drain, element, progress) {
    const { kind, id, domain } = element;
    return createElement(
      "li",
      { id: `drain-${kind}-${domain}-${id}` },
      this.#createFormButton(FORMS.undrain, element),
      createLink(`${kind} ${id}${domain && ` in ${domain}`}`, () => this.#onSelect({ kind: "drain", id, element })),
      createElement("div", {}, ...progress),
      createHint(`${drain.actor}, ${formatTime(drain.created_at_ms)}${drain.reason && `: ${drain.reason}`}`),
    );
  }
}

async function describeProgress(element) {
  const status = await fetchDrain(element).catch(() => null);
  if (!status) {
    return [createStateLabel("unknown")];
  }
  const counts = `, ${formatCount(status.moving_flow_count)} moving, ${formatCount(status.blocked_flows.length)} blocked`;
  return [createStateLabel(status.state), status.state === "drained" ? "" : counts];
}
