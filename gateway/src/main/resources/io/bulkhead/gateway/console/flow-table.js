import { getJson } from "./api.js";
import { createElement, createHealthLabel, createStateLabel, formatPath } from "./dom.js";
import { TabulatorFull as Tabulator } from "./tabulator.js";

const PAGE_SIZE = 100;

// Tabulator's default formatter escapes markup, and the others return elements.
const COLUMNS = [
  { title: "ID", field: "id", widthGrow: 1.5 },
  { title: "State", field: "state", width: 85, formatter: (cell) => createStateLabel(cell.getValue()) },
  { title: "Health", field: "health", widthGrow: 2, formatter: (cell) => createHealthLabel(cell.getData()) },
  { title: "Source", field: "spec.source", widthGrow: 1.5 },
  { title: "Destination", field: "spec.destination", widthGrow: 1.5, formatter: formatDestinations },
  { title: "kbit/s", field: "spec.bandwidth_kbps", width: 70, hozAlign: "right" },
  { title: "Priority", field: "spec.priority", width: 75, hozAlign: "right" },
  { title: "Active path, or reason", field: "summary", widthGrow: 5 },
];

function formatDestinations(cell) {
  return document.createTextNode(cell.getValue() ?? cell.getData().spec.destinations.join(", "));
}

function summarizeFlow(flow) {
  if (flow.receivers.length > 0) {
    const forwardingCount = flow.receivers.filter((receiver) => receiver.forwarding).length;
    return `${flow.reason ? `${flow.reason}; ` : ""}forwarding to ${forwardingCount} of ${flow.receivers.length} receivers`;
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
  #placeholder = createElement("div", { className: "tabulator-placeholder-contents" }, "Loading…");
  #table;
  #isBuilt;
  #cursors = [""];
  #nextCursor = null;
  #scope = {};
  #requestCount = 0;
  #shownJson = "";
  #hasRowsOfEarlierQuery = false;

  /** `onQueryChanged` must lead to a call of `refreshRows`. */
  constructor(onSelect, onQueryChanged) {
    this.#table = new Tabulator("#flows", {
      columns: COLUMNS,
      columnDefaults: { headerSort: false },
      layout: "fitColumns",
      height: "100%",
      placeholder: this.#placeholder,
    });
    this.#isBuilt = new Promise((resolve) => this.#table.on("tableBuilt", resolve));
    this.#table.on("rowClick", (event, row) => onSelect({ kind: "flow", id: row.getData().id }));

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

  /** Lists only the flows of a domain or link, or all flows for null. */
  setScope(selection) {
    this.#scope = selection ? { [selection.kind]: selection.id } : {};
    this.#scopeButton.hidden = !selection;
    this.#scopeButton.textContent = selection ? `${selection.kind} ${selection.id} ×` : "";
    this.#filterForm.oninput();
  }

  /** Follows a refresh that failed or is late. Rows that need not match the filter are removed. */
  async markStale() {
    await this.#isBuilt;
    this.#placeholder.textContent = "The flows are unknown.";
    if (this.#hasRowsOfEarlierQuery) {
      this.#shownJson = "";
      await this.#table.replaceData([]);
    }
  }

  async refreshRows() {
    const requestNumber = ++this.#requestCount;
    const filter = Object.fromEntries(new FormData(this.#filterForm));
    const scope = this.#scope;
    let page;
    try {
      page = await getJson("/v1/flows", {
        ...filter,
        ...scope,
        search: filter.search.trim(),
        cursor: this.#cursors.at(-1),
        limit: PAGE_SIZE,
      });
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
    await this.#isBuilt;
    if (requestNumber !== this.#requestCount) {
      return;
    }
    this.#hasRowsOfEarlierQuery = false;
    this.#placeholder.textContent = "No flow matches.";
    this.#nextCursor = page.next_cursor;
    this.#nextButton.disabled = page.next_cursor === null;
    this.#previousButton.disabled = this.#cursors.length <= 1;
    const json = JSON.stringify(page.flows);
    if (json !== this.#shownJson) {
      this.#shownJson = json;
      await this.#table.replaceData(page.flows.map((flow) => ({ ...flow, summary: summarizeFlow(flow) })));
    }
  }
}
