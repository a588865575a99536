import { callApi, getJson, requireById } from "./api.js";
import {
  createButtonRow,
  createDefinitions,
  createElement,
  createHealthLabel,
  createHint,
  createLink,
  createList,
  createStateLabel,
  formatCount,
  formatLatency,
  formatPath,
  formatTime,
} from "./dom.js";
import { listFormValues } from "./flow-form.js";
import { fetchDomain, FORMS, getDrainPath } from "./forms.js";
import { describeAvailability, describeWhatIf } from "./reports.js";

const MAX_LISTED_FLOW_COUNT = 100;

/** Returns null if `element` has no drain. */
export async function fetchDrain(element) {
  try {
    return await callApi("GET", getDrainPath(element));
  } catch (failure) {
    if (failure.status !== 404) {
      throw failure;
    }
    return null;
  }
}

/**
 * The topology's `drained` says only that a drain exists. The element is unused once its own drain, or that of one of its
 * SRLGs, is complete. A drain takes it out of service whatever its state, so that comes first.
 */
async function describeElementState(kind, { id, state, drained: hasDrain, srlgs = [] }) {
  if (!hasDrain) {
    return createStateLabel(state);
  }
  const drains = await Promise.all([{ kind, id }, ...srlgs.map((srlg) => ({ kind: "srlg", id: srlg }))].map(fetchDrain));
  const drainState = ["drained", "draining", "blocked"].find((candidate) => drains.some((drain) => drain?.state === candidate));
  const drainLabel = createStateLabel(drainState ?? "unknown");
  const prefix = drainState === "drained" || drainState === "draining" ? "" : "drain ";
  return createElement("span", {}, prefix, drainLabel, ", ", createStateLabel(state));
}

/** `forwarding` is false also for a flow that may forward: its switches cannot be asked, or have not confirmed its delete. */
function describeForwarding({ forwarding, health, state, delete_requested: isDeleteRequested }) {
  const isUnknown = health === "unknown" || (isDeleteRequested && state !== "deleted");
  return forwarding ? "yes" : isUnknown ? "unknown" : "no";
}

function describeHistoryEntry(entry) {
  const outcome = entry.reason ? `${entry.reason}: ${entry.detail}` : entry.paths.map(formatPath).join("; ");
  const summary = `${entry.destination ? ` for ${entry.destination}` : ""} after ${entry.cause.replace("_", " ")}, ${formatTime(entry.changed_at_ms)}`;
  return createElement("li", {}, createStateLabel(entry.state), summary, createHint(outcome));
}

/** `receiver` is one of the flow's, or the flow itself. Returns null if that has no standby. */
function createSwitchoverButton({ id, changed_at_ms: changedAtMs }, { destination, paths }, createFormButton) {
  if (paths[1]?.role !== "standby") {
    return null;
  }
  const button = createFormButton(FORMS.switchOver, { id, destination, paths, changedAtMs });
  // The panel keeps its elements while they look the same.
  button.dataset.changedAtMs = changedAtMs;
  return button;
}

function describeReceiver(flow, receiver, createFormButton) {
  const { destination, paths } = receiver;
  const outcome = receiver.reason ? `${receiver.reason}: ${receiver.detail}` : paths.map(formatPath).join("; ");
  const button = createSwitchoverButton(flow, receiver, createFormButton);
  const labels = [createStateLabel(receiver.state), ", ", createHealthLabel(receiver)];
  return createElement("li", {}, `${destination}: `, ...labels, createHint(outcome), button);
}

async function describeFlow({ id }, { createFormButton }) {
  const path = `/v1/flows/${encodeURIComponent(id)}`;
  const [flow, history] = await Promise.all([getJson(path, { include_deleted: true }), getJson(`${path}/history`)]);
  const { spec } = flow;
  const definitions = createDefinitions([
    ["Description", spec.description ?? ""],
    ["State", createStateLabel(flow.state)],
    ["Revision", `${flow.revision}${flow.delete_requested ? " (a delete)" : ""}`],
    ["Health", createHealthLabel(flow)],
    ["Detail", flow.health_detail ?? ""],
    ["Loss", flow.measured_loss_ppm ? `${flow.measured_loss_ppm / 10_000}%` : ""],
    ["Shared SRLGs", flow.shared_srlgs.join(", ")],
    ["Confirmed by", flow.confirmed_by.join(", ")],
    ["Forwarding", describeForwarding(flow)],
    ["Reason", flow.reason ? `${flow.reason}: ${flow.detail}` : ""],
    ["Match", `${spec.source} › ${spec.destination ?? spec.destinations.join(", ")}, ${formatMatch(spec)}`],
    ["Rules", `${formatCount(spec.bandwidth_kbps)} kbit/s within ${formatLatency(spec.max_latency_us)}`],
    ["Priority", `${spec.priority} (up to ${formatCount(flow.max_queue_delay_ms)} ms in queues)`],
    ["Diversity", spec.diversity.join(", ")],
    ["Protection", spec.protection ?? ""],
    ["Pinned", spec.pinned ? "yes" : ""],
    ["Preemptible", spec.preemptible ? "yes" : ""],
    ["Excludes", spec.exclude_domains.join(", ")],
    ["Diversity group", spec.diversity_group ?? ""],
    ["Bidirectional", spec.bidirectional ? "yes" : ""],
    ...flow.paths.map((item) => [item.role === "active" ? "Active" : "Standby", formatPath(item)]),
  ]);
  const canDelete = flow.state !== "deleted" && !flow.delete_requested;
  return {
    paths: [...flow.paths, ...flow.receivers.flatMap((receiver) => receiver.paths)],
    content: [
      definitions,
      createButtonRow(
        canDelete && createFormButton(FORMS.editFlow, listFormValues(flow)),
        createFormButton(FORMS.availability, { id }),
        canDelete && createSwitchoverButton(flow, flow, createFormButton),
        canDelete && createFormButton(FORMS.deleteFlow, { id, revision: flow.revision }),
      ),
      ...createList("Receivers", flow.receivers.map((receiver) => describeReceiver(flow, receiver, createFormButton))),
      ...createList("History", history.entries.toReversed().map(describeHistoryEntry)),
    ],
  };
}

const createMaintenanceButtons = (element, createFormButton) =>
  [FORMS.whatIf, FORMS.drain].map((form) => createFormButton(form, element));

async function describeDomain({ id }, { createFormButton }) {
  const domain = await fetchDomain(id);
  const evidence = domain.evidence.map(({ kind, detail, observed_at_ms: timeMs }) =>
    createElement("li", {}, `${kind}, ${formatTime(timeMs)}`, createHint(detail)),
  );
  return {
    content: [
      createDefinitions([
        ["State", await describeElementState("domain", domain)],
        ["Kind", domain.kind],
      ]),
      createButtonRow(
        domain.state !== "quarantined" && createFormButton(FORMS.quarantine, { domain: id }),
        ["suspect", "quarantined"].includes(domain.state) &&
          createFormButton(FORMS.release, { domain: id, shownDomain: domain }),
        ...createMaintenanceButtons({ kind: "domain", id }, createFormButton),
      ),
      ...createList("Evidence", evidence),
    ],
  };
}

async function describeLink({ id }, { topology, createFormButton, select }) {
  const link = requireById(topology.boundary_links, id);
  const formatLoad = (from, to) =>
    `${Math.round((100 * from.reserved_kbps) / link.reservable_kbps)}% from ${from.domain} to ${to.domain}`;
  const definitions = createDefinitions([
    ["State", await describeElementState("link", link)],
    ["Latency", formatLatency(link.latency_us)],
    ["Capacity", `${formatCount(link.capacity_kbps / 1000)} Mbit/s`],
    ["Reservable", `${formatCount(link.reservable_kbps / 1000)} Mbit/s`],
    ["Reserved", `${formatLoad(link.a, link.b)}; ${formatLoad(link.b, link.a)}`],
  ]);
  const srlgs = link.srlgs.map((srlg) => createElement("li", {}, createLink(srlg, () => select({ kind: "srlg", id: srlg }))));
  const buttons = createMaintenanceButtons({ kind: "link", id }, createFormButton);
  return { content: [definitions, createButtonRow(...buttons), ...createList("SRLGs", srlgs)] };
}

async function describeSrlg({ id }, { topology, createFormButton, select }) {
  const drain = await fetchDrain({ kind: "srlg", id });
  const links = topology.boundary_links
    .filter((link) => link.srlgs.includes(id))
    .map((link) =>
      createElement("li", {}, createLink(link.id, () => select({ kind: "link", id: link.id })), ", ", createStateLabel(link.state)),
    );
  return {
    content: [
      createDefinitions([["Drain", drain ? createStateLabel(drain.state) : "none"]]),
      createButtonRow(...createMaintenanceButtons({ kind: "srlg", id }, createFormButton)),
      ...createList("Boundary links", links),
    ],
  };
}

async function describeDrain({ id, element }, { topology, createFormButton }) {
  const candidates = element.domain ? [] : ({ link: topology.boundary_links, domain: topology.domains }[element.kind] ?? []);
  const known = candidates.find((candidate) => candidate.id === id);
  const status = await fetchDrain(element);
  if (!status) {
    const isInService = ["up", "healthy"].includes(known?.state) && !known.drained;
    const state =
      known && !isInService
        ? await describeElementState(element.kind, known)
        : createStateLabel(isInService ? "in service" : "not drained");
    return {
      content: [
        createDefinitions([["State", state]]),
        createHint(`Its own drain has ended${known?.drained ? ", and one of its SRLGs has a drain" : ""}.`),
        createButtonRow(createFormButton(FORMS.drain, element)),
      ],
    };
  }
  const blockedFlows = status.blocked_flows
    .slice(0, MAX_LISTED_FLOW_COUNT)
    .map((flow) => createElement("li", {}, flow.id, createHint(`${flow.reason}: ${flow.detail}`)));
  return {
    content: [
      createDefinitions([
        ["State", createStateLabel(status.state)],
        ["Element", known ? createStateLabel(known.state) : ""],
        ["Reason", status.drain.reason],
        ["Moving", formatCount(status.moving_flow_count)],
        ["Blocked", formatCount(status.blocked_flows.length)],
        ["Unconfirmed", status.unconfirmed_domains.join(", ")],
      ]),
      createButtonRow(createFormButton(FORMS.undrain, element)),
      ...createList("Flows that cannot move", blockedFlows),
    ],
  };
}

const KINDS = {
  drain: { title: "Drain of", describe: describeDrain },
  flow: { title: "Flow", describe: describeFlow },
  domain: { title: "Domain", describe: describeDomain },
  link: { title: "Boundary link", describe: describeLink },
  srlg: { title: "SRLG", describe: describeSrlg },
  whatIf: { title: "What-if for", describe: describeWhatIf },
  availability: { title: "Availability of", describe: describeAvailability },
};

const createTitle = (selection) => createElement("h2", {}, `${KINDS[selection.kind].title} ${selection.id}`);

const describeEmptySelection = () => [createHint("Select a domain or link on the map, or a flow in the table.")];

function formatMatch({ ethernet, protocol, port, ...spec }) {
  const destination = ethernet?.destination_mac ?? spec.group_ip ?? spec.destination_prefix;
  return [
    ethernet ? `ethernet/${ethernet.ether_type}` : `${protocol}${port ? `/${port}` : ""}`,
    spec.source_prefix && `from ${spec.source_prefix}`,
    destination && `to ${destination}`,
    ethernet?.vlan_id !== undefined && `vlan ${ethernet.vlan_id} pcp ${ethernet.pcp}`,
    spec.allow_fragments && "with fragments",
  ]
    .filter(Boolean)
    .join(" ");
}

export const describeLoading = (selection) =>
  selection ? [createTitle(selection), createHint("Loading…")] : describeEmptySelection();

/** Replaces details that could not be refreshed, because an operator would act on their last state. */
export const describeFailure = (selection, failure) => [
  createTitle(selection),
  createDefinitions([["State", createStateLabel("unknown")]]),
  createHint(failure.message),
];

/**
 * Returns the `content` of the details panel, the `paths` to draw on the map, and the element that is `highlighted` there.
 * `context` has the `topology`, and the functions `createFormButton` and `select`.
 */
export async function describeSelection(selection, context) {
  if (!selection) {
    return { content: describeEmptySelection() };
  }
  const { describe } = KINDS[selection.kind];
  try {
    const { content, ...drawing } = await describe(selection, context);
    return { content: [createTitle(selection), ...content], ...drawing };
  } catch (failure) {
    // That the element no longer exists is a current answer.
    if (failure.status !== 404) {
      throw failure;
    }
    return { content: [createTitle(selection), createHint(failure.message)] };
  }
}
