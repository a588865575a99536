/**
 * Each flow's health over time, as this gateway observed it. A flow's timeline has only its changes. One list of
 * observed intervals applies to all flows, and is committed with their changes, so whatever a crash, a full disk or a
 * silent parent leaves out counts as unknown without a write for each flow. All times are the parent's.
 */
package io.bulkhead.gateway.availability;
