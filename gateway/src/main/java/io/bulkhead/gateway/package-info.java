/**
 * The northbound API and the console.
 *
 * <p>To add an operation, describe it in {@code openapi.yaml}, with its {@code x-role}, and bind a handler to its
 * {@code operationId} in a class of {@code io.bulkhead.gateway.resource}. The gateway routes by that document and does
 * not start if the two differ. A change sent through {@code ChangeSender} is audited and idempotent without further
 * code. A console form is one entry of {@code FORMS} in {@code console/forms.js}, and a flow's field one of {@code
 * console/flow-form.js}. A new scalar field of {@code FlowSpec} in {@code flow.proto} appears in JSON and CSV by
 * itself.
 */
package io.bulkhead.gateway;
