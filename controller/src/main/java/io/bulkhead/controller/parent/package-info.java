/**
 * The parent's state machine. {@link io.bulkhead.controller.parent.ParentController} shows how the parts fit, and
 * docs/architecture.md describes the update protocol that they implement.
 */
package io.bulkhead.controller.parent;
