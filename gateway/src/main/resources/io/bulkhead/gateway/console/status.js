import { createElement, formatCount, formatTime, updateChildren } from "./dom.js";

const sumCounts = (counts) => Object.values(counts).reduce((sum, count) => sum + count, 0);

export function showCounts({ flows, flow_health: health, domains, boundary_links: links, alarm_count: alarmCount }) {
  const counts = [
    ["Installed", formatCount(flows.installed)],
    ["Refused", formatCount(flows.refused)],
    ["Pending", formatCount(flows.pending)],
    ["Degraded / down / unknown", [health.degraded, health.down, health.unknown].map(formatCount).join(" / ")],
    ["Domains healthy", `${domains.healthy} / ${sumCounts(domains)}`],
    ["Links up", `${links.up} / ${sumCounts(links)}`],
    ["Alarms", formatCount(alarmCount)],
  ];
  updateChildren(
    document.getElementById("counts"),
    counts.map(([term, value]) => createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value))),
  );
}

/** Shows the progress of a reroute. One that ends between two polls still shows as the time of the last change. */
export class UpdateProgress {
  #label = document.querySelector("#updates span");
  #bar = document.querySelector("#updates progress");
  #idleStatus = null;
  #idleText = "No update in progress";
  #peakCount = 0;

  showStatus({ term, sequence, active_update_count: activeCount }) {
    this.#peakCount = activeCount > 0 ? Math.max(this.#peakCount, activeCount) : 0;
    this.#bar.value = activeCount > 0 ? 1 - activeCount / this.#peakCount : 1;
    if (activeCount > 0) {
      this.#label.textContent = `Updating: ${formatCount(activeCount)} of ${formatCount(this.#peakCount)} flows remain`;
      return;
    }
    // A flow can have several events, and a new term skips event IDs, so their difference counts no flows.
    if (term === this.#idleStatus?.term && sequence !== this.#idleStatus.sequence) {
      this.#idleText = `Last flow change: ${formatTime(Date.now())}`;
    }
    this.#label.textContent = this.#idleText;
    this.#idleStatus = { term, sequence };
  }
}
