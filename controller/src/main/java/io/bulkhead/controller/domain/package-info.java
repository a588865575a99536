/**
 * The state machine of a domain's leader: the child side of the parent's protocol, over the domain's switches.
 *
 * <p>Whatever is in the log is safe to program, so a new leader restores it all, and the driver sends each switch only
 * the difference. Holds, probes and failure reports are not logged. A switchover goes to the switch at once, and a new
 * leader adopts one that it finds there. A move waits until its segments and all earlier releases of capacity are
 * confirmed, and is logged before it is sent. A batch costs a commit and a write to each switch, whatever its size, so
 * one at a time is in the log, and the switchovers of a failure precede it. {@code DomainSettings} has the timings.
 *
 * <p>A link or switch that is down fails its paths at once, and returns after a delay that doubles with each flap. One
 * that is silent keeps its paths, and gets no new legs. A switch without a control connection whose interior links are
 * all down counts as dead. It may only be cut off, so it is fenced: its neighbours drop its packets until it is
 * synchronized, and only then is its paths' capacity reused.
 */
package io.bulkhead.controller.domain;
