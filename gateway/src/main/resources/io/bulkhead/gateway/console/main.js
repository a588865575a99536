import { AlarmList } from "./alarm-list.js";
import { endSession, getJson, getSignOutReason, getStoredCaller, startSession } from "./api.js";
import { describeFailure, describeLoading, describeSelection } from "./details.js";
import { createFormButtonFactory } from "./dialog.js";
import { updateChildren } from "./dom.js";
import { DrainList } from "./drain-list.js";
import { FlowTable } from "./flow-table.js";
import { FORMS } from "./forms.js";
import { beginLogin, finishLogin, hasIdentityProvider } from "./login.js";
import { NetworkMap } from "./network-map.js";
import { showCounts, UpdateProgress } from "./status.js";

// The console polls instead of following the events, so its cost does not grow with the size of a reroute.
const STATUS_INTERVAL_MS = 300;
const VIEW_INTERVAL_MS = 1000;
const DRAIN_INTERVAL_MS = 5000;
const STALE_TIMEOUT_MS = 3000;
const STALE_MESSAGE = "the gateway has not answered";

async function repeatTask(intervalMs, task) {
  if (!document.hidden) {
    await task();
  }
  setTimeout(() => repeatTask(intervalMs, task), intervalMs);
}

class Console {
  #alarms;
  #drains;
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
    this.#alarms = new AlarmList(
      createFormButtonFactory(canOperate, () => this.#runTask("alarms", () => this.#refreshAlarms())),
      (filter) => this.#table.setFilter(filter),
    );
    this.#createFormButton = createFormButtonFactory(canOperate, (selection) => {
      this.#select(selection === undefined ? this.#selection : selection);
      this.#drains.refreshDrains();
    });
    this.#drains = new DrainList(this.#createFormButton, (selection) => this.#select(selection));
    for (const form of Object.values(FORMS).filter(({ isInHeader }) => isInHeader)) {
      document.getElementById(form.isQuery ? "queries" : "actions").append(this.#createFormButton(form));
    }
    document.getElementById("caller").textContent = `${caller.name} (${caller.role})`;
    document.getElementById("sign-out").onclick = () => endSession("");
  }

  startPolling() {
    this.#poll("status", STATUS_INTERVAL_MS, () => this.#refreshStatus());
    this.#poll("map", VIEW_INTERVAL_MS, () => this.#refreshMap());
    this.#poll("alarms", VIEW_INTERVAL_MS, () => this.#refreshAlarms());
    this.#poll("flows", VIEW_INTERVAL_MS, () => this.#table.refreshRows());
    repeatTask(DRAIN_INTERVAL_MS, () => this.#drains.refreshDrains());
  }

  #poll(view, intervalMs, task) {
    repeatTask(intervalMs, () => this.#runTask(view, task));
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
    if (["domain", "link", "srlg"].includes(selection?.kind)) {
      this.#table.setScope(selection, this.#isSelectionDown());
    } else if (!selection) {
      this.#table.clearScope();
    }
    this.#table.showSelection(selection);
    if (selection) {
      // On a narrow screen, the details are below the table.
      document.getElementById("details").scrollIntoView({ block: "nearest" });
    }
    // The buttons of the previous selection must not outlast it.
    this.#shownMapRequest = ++this.#mapRequestCount;
    this.#showDetails({ content: describeLoading(selection) });
    this.#runTask("map", () => this.#refreshMap());
  }

  #isSelectionDown() {
    const links = this.#map.listLinks(this.#selection);
    return links.length > 0 && links.every(({ state }) => state === "down");
  }

  #showDetails({ content, paths, highlighted = this.#selection }) {
    updateChildren(document.getElementById("details"), content);
    this.#map.showSelection(highlighted, paths);
  }

  async #refreshStatus() {
    const status = await getJson("/v1/status");
    showCounts(status, (filter) => this.#table.setFilter(filter));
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
      const wasDown = this.#isSelectionDown();
      this.#map.showTopology(topology);
      if (!wasDown && this.#isSelectionDown()) {
        this.#table.setScope(this.#selection, true);
      }
      const select = (next) => this.#select(next);
      showDetails(await describeSelection(selection, { topology, createFormButton: this.#createFormButton, select }));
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

async function showSignIn(message) {
  signInError.textContent = message;
  signInForm.hidden = false;
  try {
    const button = document.getElementById("corporate-login");
    button.onclick = () => beginLogin().catch((failure) => (signInError.textContent = failure.message));
    button.hidden = !(await hasIdentityProvider());
  } catch (failure) {
    signInError.textContent ||= failure.message;
  }
}

function showTerminalCode(code) {
  const panel = document.getElementById("terminal-code");
  panel.hidden = false;
  Object.assign(panel.querySelector("input"), { value: code }).select();
}

finishLogin().then(
  ({ terminalCode, caller = getStoredCaller() }) =>
    terminalCode ? showTerminalCode(terminalCode) : caller ? openConsole(caller) : showSignIn(getSignOutReason()),
  (failure) => showSignIn(failure.message),
);
