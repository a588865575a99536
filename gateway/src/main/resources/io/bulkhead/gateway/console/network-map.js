import cytoscape from "./cytoscape.js";
import { createElement, updateChildren } from "./dom.js";

const PADDING = 24;
const MIN_DISTANCE = 28;
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const getMean = (values) => values.reduce((sum, value) => sum + value, 0) / values.length;

function createStyle() {
  const createPathStyle = (color) => ({ "line-color": getColor(color), width: 5, "z-index": 10 });
  return Object.entries({
    node: {
      label: "data(label)",
      width: 18,
      height: 18,
      "background-color": (node) => getColor(node.data("state")),
      "font-size": 11,
      "text-valign": "bottom",
      "text-margin-y": 2,
      "text-outline-color": "white",
      "text-outline-width": 2,
    },
    "node[domainKind = 'carrier']": { shape: "diamond", width: 24, height: 24 },
    "node.on-path, node.highlighted": { "border-width": 3, "border-color": getColor("accent") },
    edge: {
      "curve-style": "bezier",
      "control-point-step-size": 9,
      width: "mapData(load, 0, 1, 1, 3)",
      "line-color": `mapData(load, 0, 1, ${getColor("load-low")}, ${getColor("load-high")})`,
    },
    "node[?drained]": { "background-opacity": 0.3, "border-width": 2, "border-color": getColor("suspect") },
    "edge[?drained]": { "line-style": "dashed", "line-color": getColor("suspect"), width: 2 },
    "edge[state = 'unconfirmed']": { "line-style": "dotted" },
    "edge.standby": createPathStyle("standby"),
    "edge.active, edge.highlighted": createPathStyle("accent"),
    // A link that is down keeps its colour when it is selected or on a path.
    "edge[state = 'down']": {
      "line-style": "dashed",
      "line-color": getColor("quarantined"),
      width: (edge) => (edge.is(".active, .standby, .highlighted") ? 5 : 2),
      "z-index": 10,
    },
  }).map(([selector, style]) => ({ selector, style }));
}

/** The domains and boundary links, with their state and load. */
export class NetworkMap {
  #graph;
  #elementSelect = document.getElementById("element-select");
  #elementIds = "";
  #links = [];

  /** `onSelect` gets `{kind, id}` for a domain, link or SRLG, or null for the background. */
  constructor(container, onSelect) {
    this.#graph = cytoscape({ container, style: createStyle(), autounselectify: true, minZoom: 0.2, maxZoom: 4 });
    this.#graph.on("tap", ({ target }) =>
      onSelect(target === this.#graph ? null : { kind: target.isNode() ? "domain" : "link", id: target.data("label") }),
    );
    // The map is a canvas, which a keyboard cannot reach.
    this.#elementSelect.onchange = () => {
      const [kind, id] = this.#elementSelect.value.split(":");
      onSelect(kind ? { kind, id } : null);
    };
    new ResizeObserver(() => this.#arrangeDomains()).observe(container);
  }

  showTopology({ domains, boundary_links: links }) {
    const elements = [
      ...domains.map(({ id, kind, state, drained }) => ({ id: `domain:${id}`, label: id, domainKind: kind, state, drained })),
      ...links.map(({ id, a, b, state, drained, reservable_kbps: capacity }) => ({
        id: `link:${id}`,
        label: id,
        source: `domain:${a.domain}`,
        target: `domain:${b.domain}`,
        state,
        drained,
        load: Math.min(1, Math.max(a.reserved_kbps, b.reserved_kbps) / capacity),
      })),
    ];
    this.#links = links;
    this.#listElements(domains, links);
    const elementIds = elements.map(({ id }) => id).join();
    if (elementIds === this.#elementIds) {
      this.#graph.batch(() => elements.forEach((data) => this.#graph.getElementById(data.id).data(data)));
      return;
    }
    this.#elementIds = elementIds;
    this.#graph.elements().remove();
    this.#graph.add(elements.map((data) => ({ data })));
    this.#arrangeDomains();
  }

  /** Returns the boundary links of a selected link or SRLG. */
  listLinks(selection) {
    return this.#links.filter(({ id, srlgs }) =>
      selection?.kind === "srlg" ? srlgs.includes(selection.id) : selection?.kind === "link" && id === selection.id,
    );
  }

  #listElements(domains, links) {
    const createGroup = (label, kind, ids) =>
      createElement("optgroup", { label }, ...ids.toSorted().map((id) => createElement("option", { value: `${kind}:${id}` }, id)));
    updateChildren(this.#elementSelect, [
      createElement("option", { value: "" }, "Select a domain, SRLG or link"),
      createGroup("Domains", "domain", domains.map(({ id }) => id)),
      createGroup("SRLGs", "srlg", [...new Set(links.flatMap(({ srlgs }) => srlgs))]),
      createGroup("Boundary links", "link", links.map(({ id }) => id)),
    ]);
  }

  /** Highlights the selected domain, link or SRLG, and draws `paths`. */
  showSelection(selection, paths = []) {
    const value = `${selection?.kind}:${selection?.id}`;
    const option = [...this.#elementSelect.options].find((candidate) => candidate.value === value);
    // An assignment would reset the choice in a list that is open.
    if (this.#elementSelect.value !== (option?.value ?? "")) {
      this.#elementSelect.value = option?.value ?? "";
    }
    const addClass = (kind, id, name) => this.#graph.getElementById(`${kind}:${id}`).addClass(name);
    this.#graph.batch(() => {
      this.#graph.elements().removeClass("highlighted on-path active standby");
      if (selection?.kind === "domain") {
        addClass("domain", selection.id, "highlighted");
      }
      this.listLinks(selection).forEach(({ id }) => addClass("link", id, "highlighted"));
      for (const path of paths) {
        path.domains.forEach((id) => addClass("domain", id, "on-path"));
        path.boundary_links.forEach((id) => addClass("link", id, path.role));
      }
    });
  }

  /** Places each domain at the center of its boundary sites, or by a force layout if a domain has no coordinates. */
  #arrangeDomains() {
    const nodes = this.#graph.resize().nodes();
    if (nodes.empty()) {
      return;
    }
    const ends = this.#links.flatMap(({ a, b }) => [a, b]).filter((end) => end.latitude !== null);
    const getSites = (node) => ends.filter((end) => end.domain === node.data("label"));
    if (nodes.every((node) => getSites(node).length > 0)) {
      nodes.positions((node) => ({
        x: getMean(getSites(node).map((site) => site.longitude)),
        y: -getMean(getSites(node).map((site) => site.latitude)),
      }));
    } else {
      this.#graph.layout({ name: "circle" }).run();
      this.#graph.layout({ name: "cose", animate: false, nodeRepulsion: 400000, idealEdgeLength: 120 }).run();
    }
    this.#stretchToContainer(nodes);
  }

  #stretchToContainer(nodes) {
    const createScale = (axis, length) => {
      const values = nodes.map((node) => node.position(axis));
      const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
      return (value) => (maximum > minimum ? (value - minimum) / (maximum - minimum) : 0.5) * (length - 3 * PADDING);
    };
    const scaleX = createScale("x", this.#graph.width() - 2 * PADDING);
    const scaleY = createScale("y", this.#graph.height());
    nodes.positions((node) => ({ x: scaleX(node.position("x")), y: scaleY(node.position("y")) }));
    this.#separateDomains(nodes);
    this.#graph.zoom(1).center();
  }

  /** Carriers that span the same area have nearly the same center. */
  #separateDomains(nodes) {
    const placed = [];
    const overlaps = (a, b) => Math.abs(a.x - b.x) < 2 * MIN_DISTANCE && Math.abs(a.y - b.y) < MIN_DISTANCE;
    nodes.forEach((node) => {
      const position = { ...node.position() };
      while (placed.some((other) => overlaps(position, other))) {
        position.x += MIN_DISTANCE / 4;
      }
      placed.push(position);
      node.position(position);
    });
  }
}
