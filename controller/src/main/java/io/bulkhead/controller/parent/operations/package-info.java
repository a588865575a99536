/**
 * Drains, reoptimization, what-if and traces. They submit events to the update engine, and change no flow.
 *
 * <p>Moves are ordinary updates, which are paced and yield to repairs. For an interior drain, the domain checks the
 * element and encrypts the change with a key from its inventory. The parent logs that ciphertext atomically with the
 * audit record, so the drain survives the domain's disks, and the parent learns no interior ID.
 *
 * <p>A baseline has each flow's boundary links at the last time when no flow had lost a path, so all flows fitted on
 * them. To make room after a storm, flows first return to their baselines, and then leave the links that refused flows
 * lack. The top group keeps no baseline of the links inside a region.
 */
package io.bulkhead.controller.parent.operations;
