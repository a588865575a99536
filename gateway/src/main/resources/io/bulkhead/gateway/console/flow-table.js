import { getJson } from "./api.js";
import { createElement, createHealthLabel, createHint, createStateLabel, formatCount, formatPath, updateChildren } from "./dom.js";

const PAGE_SIZE = 100;

/** A count makes the gateway scan all flows. */
const COUNT_INTERVAL_MS = 5000;

/** A narrow screen omits the `optional` columns. */
const COLUMNS = [
  { title: "ID", className: "id", describe: ({ id, spec }) => [createElement("div", {}, id), createHint(spec.description ?? "")] },
  { title: "State", className: "optional", describe: (flow) => [createStateLabel(flow.state)] },
  { title: "Health", className: "health", describe: (flow) => [createHealthLabel(flow)] },
  {
    title: "Source › destination",
    className: "optional",
    describe: ({ spec }) => [`${spec.source} › ${spec.destination ?? spec.destinations.join(", ")}`],
  },
  { title: "kbit/s", className: "number optional", describe: ({ spec }) => [formatCount(spec.bandwidth_kbps)] },
  { title: "Priority", className: "number optional", describe: ({ spec }) => [`${spec.priority}`] },
  { title: "Active path, or reason", className: "summary", describe: (flow) => [summarizeFlow(flow)] },
];

function summarizeFlow(flow) {
  if (flow.receivers.length > 0) {
    const forwardingCount = flow.receivers.filter((receiver) => receiver.forwarding).length;
    const unknownCount = flow.receivers.filter(({ forwarding, health }) => !forwarding && health === "unknown").length;
    return [
      flow.reason,
      (forwardingCount > 0 || unknownCount === 0) && `forwarding to ${forwardingCount} of ${flow.receivers.length} receivers`,
      unknownCount > 0 && `unknown for ${unknownCount} of ${flow.receivers.length} receivers`,
    ]
      .filter(Boolean)
      .join("; ");
  }
  if (flow.health === "unknown" && flow.paths.length > 0) {
    return `${flow.reason ? `${flow.reason}; ` : ""}last confirmed on ${formatPath(flow.paths[0])}`;
  }
  const activePath = flow.forwarding ? formatPath(flow.paths[0]) : "";
  return flow.reason && activePath ? `${flow.reason}; forwarding on ${activePath}` : (flow.reason ?? activePath);
}

/** One page of flows. The gateway filters and pages, so the cost is the same for any number of flows. */
export class FlowTable {
  #filterForm = document.getElementById("flow-filter");
  #scopeButton = document.getElementById("flow-scope");
  #previousButton = document.getElementById("previous-page");
  #nextButton = document.getElementById("next-page");
  #countLabel = document.getElementById("flow-count");
  #body = document.querySelector("#flows tbody");
  #placeholder = document.querySelector("#flows p");
  #onSelect;
  #selectedId = null;
  #cursors = [""];
  #nextCursor = null;
  #scope = {};
  #requestCount = 0;
  #lastCount = null;
  #hasRowsOfEarlierQuery = false;

  /** `onQueryChanged` must lead to a call of `refreshRows`. */
  constructor(onSelect, onQueryChanged) {
    this.#onSelect = onSelect;
    document
      .querySelector("#flows thead tr")
      .append(...COLUMNS.map(({ title, className }) => createElement("th", { className }, title)));
    this.#body.onkeydown = (event) => this.#handleKey(event);

    const showPage = (cursors) => {
      this.#cursors = cursors;
      this.#hasRowsOfEarlierQuery = true;
      this.#previousButton.disabled = cursors.length <= 1;
      this.#nextButton.disabled = true;
      onQueryChanged();
    };
    this.#filterForm.onsubmit = (event) => event.preventDefault();
    this.#filterForm.oninput = () => showPage([""]);
    this.#previousButton.onclick = () => showPage(this.#cursors.slice(0, -1));
    this.#nextButton.onclick = () => showPage([...this.#cursors, this.#nextCursor]);
    this.#scopeButton.onclick = () => this.setScope(null);
  }

  /**
   * Lists only the flows of a domain, link or SRLG, or all flows for null. No flow has a path on an element that is down,
   * so `isDown` lists those that had one.
   */
  setScope(selection, isDown) {
    this.#scope = selection ? { [selection.kind]: selection.id } : {};
    this.#scopeButton.hidden = !selection;
    this.#scopeButton.textContent = selection ? `${selection.kind} ${selection.id}${selection.kind === "srlg" ? ", between domains" : ""} ×` : "";
    if (isDown !== undefined) {
      this.#filterForm.elements.paths.checked = isDown;
    }
    this.#filterForm.oninput();
  }

  clearScope() {
    if (!this.#scopeButton.hidden) {
      this.setScope(null, false);
    }
  }

  /** Replaces all filters by `values`, whose keys are parameters of the listing. */
  setFilter({ paths, ...values }) {
    this.#filterForm.reset();
    Object.entries(values).forEach(([name, value]) => (this.#filterForm.elements[name].value = value));
    this.setScope(null, Boolean(paths));
    this.#filterForm.scrollIntoView({ block: "nearest" });
  }

  showSelection(selection) {
    this.#selectedId = selection?.kind === "flow" ? selection.id : null;
    [...this.#body.rows].forEach((row) => row.classList.toggle("selected", row.dataset.key === this.#selectedId));
  }

  /** Follows a refresh that failed or is late. Rows that need not match the filter are removed. */
  markStale() {
    this.#placeholder.textContent = "The flows are unknown.";
    this.#countLabel.textContent = "";
    if (this.#hasRowsOfEarlierQuery) {
      this.#showRows([]);
    }
  }

  async refreshRows() {
    const requestNumber = ++this.#requestCount;
    const filter = Object.fromEntries(new FormData(this.#filterForm));
    const scope = this.#scope;
    const parameters = { ...filter, ...scope, search: filter.search.trim() };
    let page;
    let count;
    try {
      page = await getJson("/v1/flows", { ...parameters, cursor: this.#cursors.at(-1), limit: PAGE_SIZE });
      const isOnlyPage = page.next_cursor === null && this.#cursors.length <= 1;
      count = isOnlyPage ? page.flows.length : await this.#fetchCount(parameters);
    } catch (failure) {
      // Paths name neither a domain inside a region nor an element that has been removed.
      if (failure.status !== 400 || !(failure.field in scope)) {
        throw failure;
      }
      if (scope === this.#scope) {
        this.setScope(null);
      }
      return;
    }
    if (requestNumber !== this.#requestCount) {
      return;
    }
    this.#hasRowsOfEarlierQuery = false;
    this.#placeholder.textContent = "No flow matches.";
    this.#nextCursor = page.next_cursor;
    this.#nextButton.disabled = page.next_cursor === null;
    this.#previousButton.disabled = this.#cursors.length <= 1;
    this.#countLabel.textContent = `${formatCount(count)} ${count === 1 ? "flow" : "flows"}`;
    this.#showRows(page.flows);
  }

  async #fetchCount(parameters) {
    const query = JSON.stringify(parameters);
    if (this.#lastCount?.query === query && performance.now() - this.#lastCount.timeMs < COUNT_INTERVAL_MS) {
      return this.#lastCount.count;
    }
    const { count } = await getJson("/v1/flows:count", parameters);
    this.#lastCount = { query, count, timeMs: performance.now() };
    return count;
  }

  #showRows(flows) {
    this.#placeholder.hidden = flows.length > 0;
    updateChildren(this.#body, flows.map((flow, index) => this.#createRow(flow, index)));
  }

  /** Tab reaches only the first row, and the arrow keys the others. */
  #createRow(flow, index) {
    const row = createElement(
      "tr",
      {
        className: `${flow.health}${flow.id === this.#selectedId ? " selected" : ""}`,
        tabIndex: index === 0 ? 0 : -1,
        onclick: () => this.#onSelect({ kind: "flow", id: flow.id }),
      },
      ...COLUMNS.map(({ className, describe }) => createElement("td", { className }, ...describe(flow))),
    );
    row.dataset.key = flow.id;
    return row;
  }

  #handleKey(event) {
    const row = event.target;
    const action = {
      ArrowDown: () => row.nextElementSibling?.focus(),
      ArrowUp: () => row.previousElementSibling?.focus(),
      Enter: () => row.click(),
      " ": () => row.click(),
    }[event.key];
    if (action) {
      event.preventDefault();
      action();
    }
  }
}
