import { createElement, formatCount, formatTime, updateChildren } from "./dom.js";

const sumCounts = (counts) => Object.values(counts).reduce((sum, count) => sum + count, 0);

/** A count with a `filter` lists its flows. One with a `className` stands out unless it is 0. */
export function showCounts(status, onFilter) {
  const { flows, flow_health: health, domains, boundary_links: links } = status;
  const createShare = (label, count, counts) => ({
    label,
    count: sumCounts(counts) - count,
    text: `${count} / ${sumCounts(counts)}`,
    className: "warning",
  });
  const counts = [
    { label: "Installed", count: flows.installed, filter: { state: "installed" } },
    { label: "Refused", count: flows.refused, filter: { state: "refused" }, className: "warning" },
    { label: "Pending", count: flows.pending, filter: { state: "pending" } },
    { label: "Down", count: health.down, filter: { health: "down" }, className: "critical" },
    { label: "Degraded", count: health.degraded, filter: { health: "degraded" }, className: "warning" },
    { label: "Unknown", count: health.unknown, filter: { health: "unknown" }, className: "warning" },
    { label: "Lost a path", count: status.lost_path_flow_count, filter: { paths: "lost" }, className: "changed" },
    createShare("Domains healthy", domains.healthy, domains),
    createShare("Links up", links.up, links),
    { label: "Alarms", count: status.alarm_count, className: "warning" },
  ];
  const items = counts.map(({ label, count, text = formatCount(count), filter, className = "" }) => {
    const item = createElement(
      filter ? "button" : "div",
      { className: count > 0 ? className : "", onclick: filter && (() => onFilter(filter)) },
      createElement("span", {}, label),
      createElement("strong", {}, text),
    );
    item.dataset.key = label;
    return item;
  });
  updateChildren(document.getElementById("counts"), items);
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
