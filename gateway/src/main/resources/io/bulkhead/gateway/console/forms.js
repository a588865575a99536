import { callApi, getJson, requireById } from "./api.js";
import { createElement, createHint, describeAlarm } from "./dom.js";

const splitList = (text) => text.split(/[\s,|]+/).filter(Boolean);
const getFlowPath = (id) => `/v1/flows/${encodeURIComponent(id)}`;
const getQuarantinePath = (domain) => `/v1/domains/${encodeURIComponent(domain)}/quarantine`;

const createIntegerInput = (min, max) => ({ type: "number", min, max, parse: (text) => (text ? Number(text) : undefined) });
const OPTIONAL_IP_INPUT = { parse: (text) => text || undefined, protocols: ["udp", "tcp", "icmp", "any", "number"] };

/** Returns the request for the values of the flow form. */
function createSpec({ protocol, protocol_number: protocolNumber, ...values }) {
  const spec = protocol === "ethernet" ? { ethernet: {} } : { protocol: protocolNumber ?? protocol };
  for (const [name, value] of Object.entries(values)) {
    const [field, member] = name.split(".");
    (member ? spec[field] : spec)[member ?? field] = value;
  }
  return spec;
}

const ELEMENT_FIELDS = [
  { name: "kind", label: "Kind", options: ["link", "switch", "srlg", "domain"] },
  { name: "id", label: "ID", required: true },
  { name: "domain", label: "In domain", placeholder: "only for an interior element" },
];

export function getDrainPath({ kind, id, domain }) {
  return `/v1/drains/${kind}/${encodeURIComponent(id)}${domain ? `?${new URLSearchParams({ domain })}` : ""}`;
}

/** Unlike the topology, this listing has the domains inside regions. */
export const fetchDomain = async (id) => requireById((await getJson("/v1/domains")).domains, id);

/**
 * The console's forms. A field has the attributes of its input, `parse` if its value is not text, and `protocols` if
 * it applies only to some. `submit` gets the
 * values by name and a function like `callApi`, and may return what to select next, or null for nothing. `check` may throw
 * to keep the request from being sent. `describe` returns elements that show what it applies to. `conflictMessage` explains a 412. A form with `isInHeader` has a button in the header.
 */
export const FORMS = {
  requestFlow: {
    title: "Request flow",
    isInHeader: true,
    fields: [
      { name: "id", label: "ID", required: true },
      { name: "source", label: "Source", required: true, placeholder: "endpoint" },
      { name: "destination", label: "Destination", required: true, placeholder: "endpoint, or a stream's receivers" },
      { name: "protocol", label: "Protocol", options: ["udp", "tcp", "icmp", "any", "number", "ethernet"] },
      { name: "protocol_number", label: "Protocol number", ...createIntegerInput(0, 255), required: true, protocols: ["number"] },
      { name: "port", label: "Port", ...createIntegerInput(1, 65535), required: true, protocols: ["udp", "tcp"] },
      { name: "ethernet.destination_mac", label: "Destination MAC", required: true, protocols: ["ethernet"] },
      { name: "ethernet.ether_type", label: "EtherType", value: "0x88b8", required: true, protocols: ["ethernet"] },
      { name: "ethernet.vlan_id", label: "VLAN", placeholder: "untagged", ...createIntegerInput(0, 4094), protocols: ["ethernet"] },
      { name: "ethernet.pcp", label: "Priority in the tag", ...createIntegerInput(0, 7), protocols: ["ethernet"] },
      { name: "bandwidth_kbps", label: "Bandwidth (kbit/s)", type: "number", min: 1, required: true, parse: Number },
      { name: "max_latency_us", label: "Max latency (µs)", type: "number", min: 1, required: true, parse: Number },
      { name: "source_prefix", label: "Source prefix", placeholder: "all of the source", ...OPTIONAL_IP_INPUT },
      { name: "destination_prefix", label: "Destination prefix", placeholder: "all of the destination", ...OPTIONAL_IP_INPUT },
      { name: "group_ip", label: "Multicast group", ...OPTIONAL_IP_INPUT },
      { name: "allow_fragments", label: "Allow fragments", type: "checkbox", protocols: ["udp", "tcp"] },
      { name: "priority", label: "Priority", type: "number", min: 0, max: 7, value: 0, parse: Number },
      { name: "diversity", label: "Diversity", placeholder: "link, node, srlg, domain", parse: splitList },
      { name: "protection", label: "Protection", options: ["restoration", "one_plus_one"] },
      { name: "exclude_domains", label: "Excluded domains", parse: splitList },
      { name: "diversity_group", label: "Diversity group" },
      { name: "bidirectional", label: "Bidirectional", type: "checkbox" },
      { name: "pinned", label: "Pinned", type: "checkbox" },
    ],
    conflictMessage: "A flow with this ID already exists.",
    async submit(values, sendChange) {
      const spec = createSpec(values);
      const destinations = splitList(spec.destination);
      if (destinations.length > 1) {
        Object.assign(spec, { destination: undefined, destinations });
      }
      await sendChange("PUT", getFlowPath(spec.id), spec, { "If-None-Match": "*" });
      return { kind: "flow", id: spec.id };
    },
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
    fields: [{ name: "id", label: "ID", readOnly: true }],
    async submit({ id, destination }, sendChange) {
      await sendChange("POST", `${getFlowPath(id)}/switchover${destination ? `?${new URLSearchParams({ destination })}` : ""}`);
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
      { name: "domain", label: "Domain", required: true },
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

function createInput({ label, options, parse, protocols, ...attributes }, initialValue) {
  const input = options
    ? createElement("select", attributes, ...options.map((option) => createElement("option", {}, option)))
    : createElement("input", attributes);
  if (initialValue !== undefined) {
    input.value = initialValue;
  }
  return createElement("label", {}, label, input);
}

/** Hides the fields that do not apply to the selected protocol. */
function showApplicableFields(form, { elements }) {
  for (const { name, protocols } of form.fields.filter((field) => field.protocols)) {
    const input = elements.namedItem(name);
    input.disabled = !protocols.includes(elements.namedItem("protocol").value);
    input.parentElement.hidden = input.disabled;
  }
}

function readValues(form, formElement) {
  const fields = form.fields.filter(({ name }) => !formElement.elements.namedItem(name).disabled);
  return Object.fromEntries(
    fields.map(({ name, type, parse = String }) => {
      const input = formElement.elements.namedItem(name);
      return [name, type === "checkbox" ? input.checked : parse(input.value.trim())];
    }),
  );
}

/**
 * Shows `form` in a dialog, which stays open with the API's message if the request fails. A request cannot be withdrawn,
 * so it is sent only once the parent has answered a read. Cancel works until then.
 */
function openForm(form, initialValues, onSubmitted) {
  const error = createElement("p", { className: "error", role: "alert" });
  const progress = createElement("p", { className: "hint", role: "status" });
  const submitButton = createElement("button", { className: "primary" }, form.title);
  const cancelButton = createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const formElement = createElement(
    "form",
    {},
    createElement("h2", {}, form.title),
    createHint(form.hint ?? ""),
    ...(form.describe?.(initialValues) ?? []),
    ...form.fields.map((field) => createInput(field, initialValues[field.name])),
    progress,
    error,
    createElement("div", { className: "buttons" }, submitButton, cancelButton),
  );
  formElement.onchange = () => showApplicableFields(form, formElement);
  showApplicableFields(form, formElement);
  let isSent = false;
  // By values: the key of an attempt whose outcome is unknown, so that its repetition gets the first response.
  const idempotencyKeys = new Map();
  const setSent = (value) => {
    isSent = value;
    cancelButton.disabled = value;
    progress.textContent = value ? "The request is sent, and can no longer be cancelled." : "";
  };
  // Browsers do not let a page ignore a repeated Escape key, so the dialog reopens instead.
  const dialog = createElement("dialog", { onclose: () => (isSent ? dialog.showModal() : dialog.remove()) }, formElement);
  formElement.onsubmit = async (event) => {
    event.preventDefault();
    const values = { ...initialValues, ...readValues(form, formElement) };
    const valuesJson = JSON.stringify(values);
    const key = idempotencyKeys.get(valuesJson) ?? crypto.randomUUID();
    const sendChange = (method, path, body, headers) =>
      callApi(method, path, body, { ...headers, "Idempotency-Key": key });
    submitButton.disabled = true;
    error.textContent = "";
    progress.textContent = "Waiting for the controllers. Nothing is sent yet.";
    try {
      await callApi("GET", "/v1/status");
      await form.check?.(values);
      if (dialog.open) {
        setSent(true);
        const selection = await form.submit(values, sendChange);
        setSent(false);
        dialog.close();
        onSubmitted(selection);
      }
    } catch (failure) {
      const isOutcomeUnknown = isSent && (failure.status === undefined || failure.status >= 500);
      if (isOutcomeUnknown) {
        idempotencyKeys.set(valuesJson, key);
      } else if (isSent && failure.status !== 429) {
        idempotencyKeys.delete(valuesJson);
      }
      const message = (failure.status === 412 && form.conflictMessage) || failure.message;
      error.textContent = message + (isOutcomeUnknown ? ". The request may still take effect." : "");
      formElement.elements.namedItem(failure.field)?.focus();
      submitButton.disabled = false;
      setSent(false);
    }
  };
  document.body.append(dialog);
  dialog.showModal();
}

/** Returns a function that creates the button of a form. The buttons are disabled unless `canOperate`. */
export function createFormButtonFactory(canOperate, onSubmitted) {
  return (form, initialValues = {}) =>
    createElement(
      "button",
      { disabled: !canOperate, onclick: () => openForm(form, initialValues, onSubmitted) },
      form.title,
    );
}
