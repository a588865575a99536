/**
 * Compares the legs that a child once confirmed with what it says of them now.
 *
 * <p>A release, or any other new session, has every path through the child inspected: each child on it names the
 * latency, shared SRLGs and overbooked links of its legs. A path that breaks a rule moves make-before-break. On an
 * overbooked link the newest paths move, and are withdrawn if they cannot. A reply can invalidate only paths that cross
 * its sender.
 */
package io.bulkhead.controller.parent.inspection;
