/**
 * Path search and capacity accounting inside a domain, and the inventory of a parent.
 *
 * <p>A domain advertises the least latency between its ports and endpoints. That ignores bandwidth and diversity, so
 * the values are lower bounds, and change only with the topology. A request that misses its target gets a correction:
 * alternatives with rows of latencies, which are the leaves of the domain's own search, hold for any ports, and name no
 * interior element.
 *
 * <p>{@code ./mvnw -Pjmh -pl routing -am -DskipTests verify} compares the search with JGraphT; journal/abstraction.md
 * has the figures.
 */
package io.bulkhead.routing;
