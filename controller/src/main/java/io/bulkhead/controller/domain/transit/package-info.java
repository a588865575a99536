/**
 * The routes that enter by a boundary port, and the channels to the neighbouring domains.
 *
 * <p>A failed route is announced across its entry ports, repeatedly while the parent has not removed it. A neighbour is
 * believed only about routes that leave by its port, and only up to a rate. Failed labels are remembered for a while,
 * because a commit can arrive after the notice of its route's failure.
 */
package io.bulkhead.controller.domain.transit;
