import { callApi, downloadFile, getJson, requireById } from "./api.js";
import { createDefinitions, describeAlarm, formatPath } from "./dom.js";
import { createSpec, FLOW_FIELDS } from "./flow-form.js";

const getFlowPath = (id) => `/v1/flows/${encodeURIComponent(id)}`;
const getQuarantinePath = (domain) => `/v1/domains/${encodeURIComponent(domain)}/quarantine`;

const listDomains = async () => (await getJson("/v1/domains")).domains.map(({ id, kind }) => [id, kind]);

async function listElements() {
  const { domains, boundary_links: links } = await getJson("/v1/topology");
  const srlgs = new Set(links.flatMap((link) => link.srlgs));
  return [...links.map(({ id }) => [id, "link"]), ...[...srlgs].map((id) => [id, "srlg"]), ...domains.map(({ id }) => [id, "domain"])];
}

const ELEMENT_FIELDS = [
  { name: "kind", label: "Kind", options: ["link", "switch", "srlg", "domain"] },
  { name: "id", label: "ID", required: true, suggest: listElements },
  { name: "domain", label: "In domain", placeholder: "only for an interior element", suggest: listDomains },
];

const PERIOD_FIELDS = [
  { name: "from", label: "From (UTC)", type: "date" },
  { name: "to", label: "Before (UTC)", type: "date" },
];

export function getDrainPath({ kind, id, domain }) {
  return `/v1/drains/${kind}/${encodeURIComponent(id)}${domain ? `?${new URLSearchParams({ domain })}` : ""}`;
}

/** Unlike the topology, this listing has the domains inside regions. */
export const fetchDomain = async (id) => requireById((await getJson("/v1/domains")).domains, id);

/**
 * The console's forms. A field has the attributes of its input, `parse` if its value is not text, `protocols` if it applies
 * only to some, and `suggest` to list [value, label] pairs. `submit` gets the values by name and a function like `callApi`,
 * and may return what to select next, or null for nothing. `check` may throw to keep the request from being sent.
 * `describe` returns elements that show what it applies to. `conflictMessage` explains a 412. A form with `isInHeader` has a
 * button in the header, and one with `isQuery` changes nothing.
 */
export const FORMS = {
  requestFlow: {
    title: "Request flow",
    isInHeader: true,
    fields: [{ name: "id", label: "ID", required: true }, ...FLOW_FIELDS],
    conflictMessage: "A flow with this ID already exists, and may be refused. Choose another ID, or select that flow to edit or delete it.",
    async submit(values, sendChange) {
      await sendChange("PUT", getFlowPath(values.id), createSpec(values), { "If-None-Match": "*" });
      return { kind: "flow", id: values.id };
    },
  },
  editFlow: {
    title: "Edit flow",
    hint: "A change of its endpoints, of the packets that it matches or of Bidirectional interrupts its traffic.",
    fields: [{ name: "id", label: "ID", readOnly: true }, ...FLOW_FIELDS],
    conflictMessage: "The flow has changed since it was shown. Cancel, and check it again.",
    async submit(values, sendChange) {
      await sendChange("PUT", getFlowPath(values.id), createSpec(values), { "If-Match": `"${values.revision}"` });
    },
  },
  whatIf: {
    title: "What-if",
    hint: "Shows what a failure of the element would do to its flows, and changes nothing.",
    isInHeader: true,
    isQuery: true,
    fields: ELEMENT_FIELDS,
    async submit({ kind, id, domain }) {
      const result = await getJson(`/v1/what-if/cuts/${kind}/${encodeURIComponent(id)}`, { domain });
      return { kind: "whatIf", id, element: { kind, id, domain }, result, timeMs: Date.now() };
    },
  },
  availability: {
    title: "Availability",
    hint: "The default period is the last 30 days.",
    isQuery: true,
    fields: [{ name: "id", label: "ID", readOnly: true }, ...PERIOD_FIELDS],
    async submit({ id, from, to }) {
      return { kind: "availability", id, result: await getJson(`${getFlowPath(id)}/availability`, { from, to }) };
    },
  },
  exportAvailability: {
    title: "Availability CSV",
    hint: "One row for each flow. The default period is the last 30 days.",
    isInHeader: true,
    isQuery: true,
    fields: PERIOD_FIELDS,
    submit: (period) => downloadFile("/v1/availability.csv", period),
  },
  deleteFlow: {
    title: "Delete flow",
    hint: "Its traffic stops.",
    fields: [{ name: "id", label: "ID", readOnly: true }],
    conflictMessage: "The flow has changed since it was shown. Cancel, and check it again.",
    async submit({ id, revision }, sendChange) {
      await sendChange("DELETE", getFlowPath(id), undefined, { "If-Match": `"${revision}"` });
    },
  },
  switchOver: {
    title: "Switch to standby",
    hint: "The two paths exchange their roles, without loss.",
    describe: ({ destination, paths: [active, standby] }) => [
      createDefinitions([
        ["Receiver", destination ?? ""],
        ["From", formatPath(active)],
        ["To", formatPath(standby)],
      ]),
    ],
    fields: [{ name: "id", label: "ID", readOnly: true }],
    conflictMessage: "The flow has changed since it was shown. Cancel, and check it again.",
    async submit({ id, destination, changedAtMs }, sendChange) {
      const query = new URLSearchParams({ ...(destination && { destination }), unchanged_since_ms: changedAtMs });
      await sendChange("POST", `${getFlowPath(id)}/switchover?${query}`);
    },
  },
  drain: {
    title: "Drain",
    hint: "No new path uses the element, and its flows move without loss.",
    isInHeader: true,
    fields: [...ELEMENT_FIELDS, { name: "reason", label: "Reason" }],
    async submit({ reason, ...element }, sendChange) {
      await sendChange("PUT", getDrainPath(element), { reason });
      return { kind: "drain", id: element.id, element };
    },
  },
  undrain: {
    title: "Undrain",
    hint: "New paths may use the element again. Flows return when they are reoptimized.",
    isInHeader: true,
    fields: ELEMENT_FIELDS,
    async check(element) {
      try {
        await callApi("GET", getDrainPath(element));
      } catch (failure) {
        // The API accepts an undrain of an element that is not drained, which is usually a mistyped one.
        if (failure.status === 404) {
          throw failure;
        }
      }
    },
    async submit(element, sendChange) {
      await sendChange("DELETE", getDrainPath(element));
      return null;
    },
  },
  quarantine: {
    title: "Quarantine",
    hint: "The domain gets no new transit. Its present flows stay.",
    isInHeader: true,
    fields: [
      { name: "domain", label: "Domain", required: true, suggest: listDomains },
      { name: "reason", label: "Reason" },
    ],
    async submit({ domain, reason }, sendChange) {
      await sendChange("PUT", getQuarantinePath(domain), { reason });
      return { kind: "domain", id: domain };
    },
  },
  acknowledge: {
    title: "Acknowledge",
    describe: ({ alarm }) => describeAlarm(alarm),
    fields: [],
    async submit({ alarm }, sendChange) {
      await sendChange("PUT", `/v1/alarms/${alarm.id}/acknowledgement`);
    },
  },
  release: {
    title: "Release",
    hint: "Lifts the quarantine, and clears the domain's suspicion and evidence.",
    fields: [{ name: "domain", label: "Domain", readOnly: true }],
    conflictMessage: "The domain has changed since it was shown. Cancel, and check it again.",
    async submit({ domain, shownDomain }, sendChange) {
      await sendChange("DELETE", getQuarantinePath(domain), undefined, { "If-Match": `"${shownDomain.revision}"` });
    },
  },
};
