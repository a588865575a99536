import { callApi, clearToken, getJson, hasToken, storeToken } from "./api.js";
import { describeFailure, describeSelection } from "./details.js";
import { updateChildren } from "./dom.js";
import { FlowTable } from "./flow-table.js";
import { createFormButtonFactory, FORMS } from "./forms.js";
import { NetworkMap } from "./network-map.js";
import { showAlarms, showCounts, UpdateProgress } from "./status.js";

// The console polls instead of following the events, so its cost does not grow with the size of a reroute.
const STATUS_INTERVAL_MS = 300;
const VIEW_INTERVAL_MS = 1000;
const STALE_TIMEOUT_MS = 3000;

function signOut() {
  clearToken();
  location.reload();
}

class Console {
  #canOperate;
  #createFormButton;
  #map = new NetworkMap(document.getElementById("map"), (selection) => this.#select(selection));
  #table = new FlowTable(
    (selection) => this.#select(selection),
    () => this.#runTask("flows", () => this.#table.refreshRows()),
  );
  #progress = new UpdateProgress();
  #selection = null;
  #errorsByView = new Map();

  constructor(caller) {
    this.#canOperate = caller.role !== "viewer";
    this.#createFormButton = createFormButtonFactory(this.#canOperate, (selection) =>
      this.#select(selection === undefined ? this.#selection : selection),
    );
    const headerForms = Object.values(FORMS).filter((form) => form.isInHeader);
    document.getElementById("actions").append(...headerForms.map((form) => this.#createFormButton(form)));
    document.getElementById("caller").textContent = `${caller.name} (${caller.role})`;
    document.getElementById("sign-out").onclick = signOut;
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
    const timer = setTimeout(() => this.#setError(view, "the gateway has not answered"), STALE_TIMEOUT_MS);
    try {
      await task();
      this.#setError(view, null);
    } catch (failure) {
      if (failure.status === 401) {
        signOut();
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
  }

  #select(selection) {
    this.#selection = selection;
    if (["domain", "link"].includes(selection?.kind)) {
      this.#table.setScope(selection);
    }
    this.#runTask(() => this.#refreshMap());
  }

  async #refreshStatus() {
    const status = await getJson("/v1/status");
    showCounts(status);
    this.#progress.showStatus(status);
  }

  async #refreshMap() {
    const selection = this.#selection;
    const showDetails = ({ content, paths }) => {
      if (selection === this.#selection) {
        updateChildren(document.getElementById("details"), content);
        this.#map.showSelection(selection, paths);
      }
    };
    try {
      const topology = await getJson("/v1/topology");
      this.#map.showTopology(topology);
      showDetails(await describeSelection(selection, topology, this.#createFormButton));
    } catch (failure) {
      if (selection) {
        showDetails({ content: describeFailure(selection, failure) });
      }
      throw failure;
    }
  }

  async #refreshAlarms() {
    const acknowledgeAlarm = (id) =>
      this.#runTask("alarms", async () => {
        await callApi("PUT", `/v1/alarms/${id}/acknowledgement`);
        await this.#refreshAlarms();
      });
    showAlarms((await getJson("/v1/alarms")).alarms, this.#canOperate ? acknowledgeAlarm : null);
  }
}

const signInForm = document.getElementById("sign-in");

async function signIn() {
  let caller;
  try {
    caller = await getJson("/v1/caller");
  } catch (failure) {
    signInForm.querySelector(".error").textContent = failure.message;
    signInForm.hidden = false;
    return;
  }
  signInForm.hidden = true;
  document.getElementById("console").hidden = false;
  new Console(caller).startPolling();
}

signInForm.onsubmit = (event) => {
  event.preventDefault();
  storeToken(signInForm.elements.token.value.trim());
  signIn();
};
if (hasToken()) {
  signIn();
} else {
  signInForm.hidden = false;
}
