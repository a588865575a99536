import { AlarmList } from "./alarm-list.js";
import { endSession, getJson, getSignOutReason, getStoredCaller, startSession } from "./api.js";
import { describeFailure, describeLoading, describeSelection } from "./details.js";
import { updateChildren } from "./dom.js";
import { FlowTable } from "./flow-table.js";
import { createFormButtonFactory, FORMS } from "./forms.js";
import { NetworkMap } from "./network-map.js";
import { showCounts, UpdateProgress } from "./status.js";

// The console polls instead of following the events, so its cost does not grow with the size of a reroute.
const STATUS_INTERVAL_MS = 300;
const VIEW_INTERVAL_MS = 1000;
const STALE_TIMEOUT_MS = 3000;
const STALE_MESSAGE = "the gateway has not answered";

class Console {
  #alarms;
  #createFormButton;
  #map = new NetworkMap(document.getElementById("map"), (selection) => this.#select(selection));
  #table = new FlowTable(
    (selection) => this.#select(selection),
    () => this.#runTask("flows", () => this.#table.refreshRows()),
  );
  #progress = new UpdateProgress();
  #selection = null;
  #mapRequestCount = 0;
  #shownMapRequest = 0;
  #errorsByView = new Map();

  constructor(caller) {
    const canOperate = caller.role !== "viewer";
    this.#alarms = new AlarmList(createFormButtonFactory(canOperate, () => this.#runTask("alarms", () => this.#refreshAlarms())));
    this.#createFormButton = createFormButtonFactory(canOperate, (selection) =>
      this.#select(selection === undefined ? this.#selection : selection),
    );
    const headerForms = Object.values(FORMS).filter((form) => form.isInHeader);
    document.getElementById("actions").append(...headerForms.map((form) => this.#createFormButton(form)));
    document.getElementById("caller").textContent = `${caller.name} (${caller.role})`;
    document.getElementById("sign-out").onclick = () => endSession("");
  }

  startPolling() {
    this.#poll("status", STATUS_INTERVAL_MS, () => this.#refreshStatus());
    this.#poll("map", VIEW_INTERVAL_MS, () => this.#refreshMap());
    this.#poll("alarms", VIEW_INTERVAL_MS, () => this.#refreshAlarms());
    this.#poll("flows", VIEW_INTERVAL_MS, () => this.#table.refreshRows());
  }

  async #poll(view, intervalMs, task) {
    if (!document.hidden) {
      await this.#runTask(view, task);
    }
    setTimeout(() => this.#poll(view, intervalMs, task), intervalMs);
  }

  async #runTask(view, task) {
    const timer = setTimeout(() => this.#setError(view, STALE_MESSAGE), STALE_TIMEOUT_MS);
    try {
      await task();
      this.#setError(view, null);
    } catch (failure) {
      if (failure.status === 401) {
        endSession(`The session has ended. ${failure.message}`);
      }
      this.#setError(view, failure.message);
    } finally {
      clearTimeout(timer);
    }
  }

  /** Only the view that failed can clear its error. */
  #setError(view, message) {
    this.#errorsByView.set(view, message);
    const error = [...this.#errorsByView.values()].find(Boolean);
    const banner = document.getElementById("connection-error");
    banner.textContent = error ? `This view may be out of date: ${error}` : "";
    banner.hidden = !error;
    document.getElementById("console").classList.toggle("stale", Boolean(error));
    if (view === "flows" && message) {
      this.#table.markStale();
    }
  }

  #select(selection) {
    this.#selection = selection;
    if (["domain", "link"].includes(selection?.kind)) {
      this.#table.setScope(selection);
    }
    // The buttons of the previous selection must not outlast it.
    this.#shownMapRequest = ++this.#mapRequestCount;
    this.#showDetails({ content: describeLoading(selection) });
    this.#runTask("map", () => this.#refreshMap());
  }

  #showDetails({ content, paths }) {
    updateChildren(document.getElementById("details"), content);
    this.#map.showSelection(this.#selection, paths);
  }

  async #refreshStatus() {
    const status = await getJson("/v1/status");
    showCounts(status);
    this.#progress.showStatus(status);
  }

  async #refreshMap() {
    const selection = this.#selection;
    const requestNumber = ++this.#mapRequestCount;
    const showDetails = (details) => {
      if (requestNumber > this.#shownMapRequest) {
        this.#shownMapRequest = requestNumber;
        this.#showDetails(details);
      }
    };
    // The response may still arrive, so its request does not count as shown.
    const timer = setTimeout(() => {
      if (selection && requestNumber > this.#shownMapRequest) {
        this.#showDetails({ content: describeFailure(selection, new Error(STALE_MESSAGE)) });
      }
    }, STALE_TIMEOUT_MS);
    try {
      const topology = await getJson("/v1/topology");
      this.#map.showTopology(topology);
      showDetails(await describeSelection(selection, topology, this.#createFormButton));
    } catch (failure) {
      if (selection) {
        showDetails({ content: describeFailure(selection, failure) });
      }
      throw failure;
    } finally {
      clearTimeout(timer);
    }
  }

  async #refreshAlarms() {
    const { alarms } = await getJson("/v1/alarms");
    this.#alarms.showAlarms(alarms);
  }
}

const signInForm = document.getElementById("sign-in");
const signInError = signInForm.querySelector(".error");
const signInButton = signInForm.querySelector("button");

function openConsole(caller) {
  signInForm.hidden = true;
  document.getElementById("console").hidden = false;
  new Console(caller).startPolling();
}

signInForm.onsubmit = async (event) => {
  event.preventDefault();
  if (signInButton.disabled) {
    return;
  }
  signInButton.disabled = true;
  signInError.textContent = "";
  try {
    openConsole(await startSession(signInForm.elements.token.value.trim()));
  } catch (failure) {
    signInError.textContent = failure.message;
    signInButton.disabled = false;
  }
};
if (getStoredCaller()) {
  openConsole(getStoredCaller());
} else {
  signInError.textContent = getSignOutReason();
  signInForm.hidden = false;
}
