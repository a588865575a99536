import { callApi, clearToken, getJson, hasToken, storeToken } from "./api.js";
import { describeSelection } from "./details.js";
import { updateChildren } from "./dom.js";
import { FlowTable } from "./flow-table.js";
import { createFormButtonFactory, FORMS } from "./forms.js";
import { NetworkMap } from "./network-map.js";
import { showAlarms, showCounts, UpdateProgress } from "./status.js";

// The console polls instead of following the events, so its cost does not grow with the size of a reroute.
const STATUS_INTERVAL_MS = 300;
const VIEW_INTERVAL_MS = 1000;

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
    () => this.#runTask(() => this.#table.refreshRows()),
  );
  #progress = new UpdateProgress();
  #selection = null;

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
    this.#poll(STATUS_INTERVAL_MS, () => this.#refreshStatus());
    this.#poll(VIEW_INTERVAL_MS, () =>
      Promise.all([this.#refreshMap(), this.#refreshAlarms(), this.#table.refreshRows()]),
    );
  }

  async #poll(intervalMs, task) {
    if (!document.hidden) {
      await this.#runTask(task);
    }
    setTimeout(() => this.#poll(intervalMs, task), intervalMs);
  }

  async #runTask(task) {
    const banner = document.getElementById("connection-error");
    try {
      await task();
      banner.hidden = true;
    } catch (failure) {
      if (failure.status === 401) {
        signOut();
      }
      banner.textContent = `This view may be out of date: ${failure.message}`;
      banner.hidden = false;
    }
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
    const topology = await getJson("/v1/topology");
    this.#map.showTopology(topology);
    const selection = this.#selection;
    const { content, paths } = await describeSelection(selection, topology, this.#createFormButton);
    if (selection === this.#selection) {
      updateChildren(document.getElementById("details"), content);
      this.#map.showSelection(selection, paths);
    }
  }

  async #refreshAlarms() {
    const acknowledgeAlarm = (id) =>
      this.#runTask(async () => {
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
