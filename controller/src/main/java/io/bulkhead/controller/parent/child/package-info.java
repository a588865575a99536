/**
 * The sessions with children, their cross-checked claims, their trust states and their deadlines.
 *
 * <p>Every deadline of a child runs on one clock, which stands still while the parent is stalled, and slows down while
 * the median child lags. So the parent's own backlog costs a child only a fraction of a deadline. A child's silence
 * counts only while nearly all others keep up. It first makes the child a last resort, then has its routes probed,
 * because it cannot report a cut, and then ends its transit. A child that still answers in order is only late: that
 * counts against it for each flow that waits, and for no other.
 *
 * <p>An advertised or confirmed latency below the child's contract counts as the contract's floor, and a leg above its
 * ceiling as a rejection. Neither is held against the child, whose contract may be out of date. A child's inventory may
 * be older or newer than its parent's, so each Welcome lists what the child may report, and the endpoints at which it may take new flows. Failure reports,
 * advertisements, statuses and new sessions are each charged by the work that they cause, and deferred beyond a rate. A
 * failure that a quarantined domain reports of another's route is believed only if a probe then fails to arrive.
 */
package io.bulkhead.controller.parent.child;
