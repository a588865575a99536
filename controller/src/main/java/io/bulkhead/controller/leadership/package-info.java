/**
 * Moves the leadership of a domain or a region to the replica that reaches most of the group's peers.
 *
 * <p>The leader pings its most silent peers, and has its followers ping their own when it loses one. A replica's score
 * counts the switches or children that it reaches, and doubles with the parent. If a follower's score stays higher in
 * two surveys, the leader hands over: at once after a large loss, and otherwise later and rarely, so that replicas with
 * different partial views do not alternate. Slow peers cause no handover, since no follower gets an answer either.
 *
 * <p>A single child causes no handover, since it may lie. A follower that reaches it relays its session instead.
 */
package io.bulkhead.controller.leadership;
