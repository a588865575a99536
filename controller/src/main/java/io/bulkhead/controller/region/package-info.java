/**
 * The child side of a region: what lets a parent appear as one virtual big switch to the group above.
 *
 * <p>A region runs {@code ParentController} on an inventory in which one outside domain stands for the rest of the
 * network. Its leg is a list of links and children's legs. It expands a hop from above into a hop in each child under
 * the same label, so a packet has two labels at any depth. Each tier takes a share of the labels that the tier above
 * leaves. The controllers assume no depth, and the simulator also runs four tiers.
 *
 * <p>It answers a request for legs by negotiating with its children, in one order of rank with its own flows. A failed
 * search ends in branches that cover every choice of legs, so its corrections stay true lower bounds, which
 * {@code RegionCompletenessTest} checks. Each leg names its domains, but no switch, so the group above can charge
 * losses to them and apply {@code exclude_domains}. A lying region could name another domain for each attempt, so after
 * a failure a flow first tries paths around the whole region.
 *
 * <p>A region routes the flows inside it, and hands one up if it finds no paths, or if paths through other regions
 * would be shorter. It announces each that a failure has disconnected, so that the group above leaves capacity for it
 * meanwhile. Only the region commands its domains: it logs the top group's offer with its own next epoch, so the
 * ingress sees one order.
 */
package io.bulkhead.controller.region;
