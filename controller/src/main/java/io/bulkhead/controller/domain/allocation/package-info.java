/**
 * Gives out interior capacity, to the parent's requests and to the flows that the domain routes itself.
 *
 * <p>Both are granted in one order: by rank, and then the narrowest first. A request may end less urgent holds, but
 * never a prepared hold, a hop or a committed path. A local repair on links that the parent's more urgent repairs could
 * fill only holds them, for at most one deadline.
 *
 * <p>To spare the parent corrections, a domain also reports which ports fail together, their latencies without each
 * uplink, and the free bandwidth of its minimum cuts. So the parent learns how ports and endpoints share switches and
 * capacity, but no interior ID.
 */
package io.bulkhead.controller.domain.allocation;
