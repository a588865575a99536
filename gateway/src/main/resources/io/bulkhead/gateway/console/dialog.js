import { callApi } from "./api.js";
import { createElement, createHint } from "./dom.js";

const MAX_SUGGESTION_COUNT = 50;

/** A network can have thousands of endpoints, so the list has only the first ones that match the last word. */
function createSuggestions(input, suggest) {
  const list = createElement("datalist", { id: `suggestions-${input.name}` });
  input.setAttribute("list", list.id);
  input.autocomplete = "off";
  let pairs = null;
  input.onfocus = input.oninput = async () => {
    // The form works without suggestions.
    pairs ??= suggest().catch(() => []);
    const candidates = await pairs;
    const [, prefix, word] = input.value.match(/^(.*?)([^\s,|]*)$/);
    const matches = candidates.filter((pair) => pair.join(" ").toLowerCase().includes(word.toLowerCase()));
    list.replaceChildren(
      ...matches.slice(0, MAX_SUGGESTION_COUNT).map(([value, label]) => createElement("option", { value: prefix + value, label })),
    );
  };
  return list;
}

function createInput({ label, options, parse, protocols, suggest, ...attributes }, initialValue) {
  const input = options
    ? createElement("select", attributes, ...options.map((option) => createElement("option", {}, option)))
    : createElement("input", attributes);
  if (initialValue !== undefined) {
    input[attributes.type === "checkbox" ? "checked" : "value"] = initialValue;
  }
  return createElement("label", {}, label, input, suggest ? createSuggestions(input, suggest) : null);
}

/** Hides the fields that do not apply to the selected protocol. */
function showApplicableFields(form, { elements }) {
  for (const { name, protocols } of form.fields.filter((field) => field.protocols)) {
    const input = elements.namedItem(name);
    input.disabled = !protocols.includes(elements.namedItem("protocol").value);
    input.parentElement.hidden = input.disabled;
  }
}

/** A field that does not apply is undefined, which also overrides its initial value. */
function readValues(form, formElement) {
  return Object.fromEntries(
    form.fields.map(({ name, type, parse = String }) => {
      const input = formElement.elements.namedItem(name);
      return [name, input.disabled ? undefined : type === "checkbox" ? input.checked : parse(input.value.trim())];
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
    createElement("footer", {}, progress, error, createElement("div", { className: "buttons" }, submitButton, cancelButton)),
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
    progress.textContent = form.isQuery ? "Waiting for the answer." : "Waiting for the controllers. Nothing is sent yet.";
    try {
      await callApi("GET", "/v1/status");
      await form.check?.(values);
      if (dialog.open) {
        if (!form.isQuery) {
          setSent(true);
        }
        const selection = await form.submit(values, sendChange);
        const isCancelled = form.isQuery && !dialog.open;
        setSent(false);
        dialog.close();
        if (!isCancelled) {
          onSubmitted(selection);
        }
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
  if (form.isQuery && initialValues.id) {
    submitButton.focus();
  }
}

/** Returns a function that creates the button of a form. Those of changes are disabled unless `canOperate`. */
export function createFormButtonFactory(canOperate, onSubmitted) {
  return (form, initialValues = {}) =>
    createElement(
      "button",
      { disabled: !canOperate && !form.isQuery, onclick: () => openForm(form, initialValues, onSubmitted) },
      form.title,
    );
}
