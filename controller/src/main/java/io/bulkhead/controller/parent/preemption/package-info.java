/**
 * Takes capacity from preemptible flows for more urgent ones, by events of the update engine. See
 * journal/preemption.md.
 *
 * <p>A displaced path is withdrawn only once the urgent flow holds the legs that it makes room for, and the urgent flow
 * is installed once that path has drained. All trials share a part of the controller's time, and a flow displaces only
 * as much as its own bandwidth on each link, so a liar gains no more than its flows' reservations.
 */
package io.bulkhead.controller.parent.preemption;
