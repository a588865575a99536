/**
 * The parent's state machine. {@link io.bulkhead.controller.parent.ParentController} shows how the parts fit, and
 * docs/architecture.md describes the update protocol that they implement.
 *
 * <p>If a controller throws an exception, its replica ends the term or generation, and the next starts from the store.
 * A child whose message caused it is refused for a while.
 */
package io.bulkhead.controller.parent;
