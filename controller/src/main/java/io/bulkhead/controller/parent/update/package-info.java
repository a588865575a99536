/**
 * The update engine, which alone changes path state.
 *
 * <p>Each path, ingress and update has an explicit state with checked transitions, and {@code ArchitectureTest} keeps
 * every other package from changing them. A flow has at most one command outstanding at its ingress, so it never has
 * more than an old and a new set of paths. Domains acknowledge commands in order, so the capacity that one command
 * frees is really free before a later update commits. A failure stays in the log until its source has acknowledged it,
 * and a long path until it has drained.
 *
 * <p>A transit domain's deadline starts a search for other paths, and only their existence ends the update. Otherwise the
 * flow shows as refused, and the update goes on until another flow may lack what it holds. A domain that its region names as
 * late is treated in the same way.
 *
 * <p>A failed route whose source domain has no controllers keeps its hops, and forwards again after a repair. It fails
 * only once a search lacks capacity while it is still broken. One log entry commits both directions of a bidirectional
 * flow, and a path that fails in one direction is taken from the other too.
 */
package io.bulkhead.controller.parent.update;
