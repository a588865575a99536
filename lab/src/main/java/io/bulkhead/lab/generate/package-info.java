/**
 * Seeded synthetic workloads, on generated or imported topologies.
 *
 * <p>The area is 1,200 by 800 km. Four fifths of the domains are substation domains ({@code grid-NN}): a fiber ring
 * with chords and access chains, linked to the adjacent ones. The others are carriers ({@code carrier-N}): meshes over
 * bands of substation domains, two to each. Ducts and conduits are SRLGs of two links. A link takes 10 µs plus 6 µs per
 * km.
 *
 * <p>{@code --areas} repeats such an area in two columns, and links the substation domains along their borders. Each
 * area has its own control centers and its own long-haul SRLG; 5% of the flows to control centers go to those of an
 * adjacent area. {@code --regions} divides each area from west to east into groups of the third tier, and changes
 * nothing else.
 *
 * <p>The classes of flows:
 *
 * <ul>
 *   <li>{@code scada}: 42% of the flows, between RTU and master station or control center, with 16 to 128 kbit/s, a
 *       bound of 20 to 100 ms and priority 3 to 5; 45% are diverse.
 *   <li>{@code phasor}: 37% of the flows, between PMU and control center, with 64 to 512 kbit/s, a bound of 6 to 12 ms
 *       and priority 5 or 6; 65% are diverse.
 *   <li>{@code teleprotection}: 18% of the flows, between nearby relays, with 64 to 256 kbit/s, a bound of 1 to 3 ms
 *       and priority 7; all are diverse.
 *   <li>{@code video}: 3% of the flows, between camera and control center, with 1,000 to 4,000 kbit/s, a bound of 100 or
 *       150 ms and priority 1 or 2; none is diverse.
 *   <li>{@code bulk}: 0.2% of the flows, between historian and control center, with 2,000 to 10,000 kbit/s, a bound of
 *       30 or 50 ms and priority 0 or 3; 40% are diverse.
 * </ul>
 *
 * <p>The generator routes every flow on its paths of least latency, and calibrates from them:
 *
 * <ul>
 *   <li>Rules that the topology cannot meet are relaxed, and a bound is at least 1.25 times the longer path. Then every
 *       thousandth flow gets an impossible bound.
 *   <li>The SRLG {@code long-haul-1} has links in five eighths of the domains, chosen so that its cut affects a third
 *       of the flows. With the defaults that is 64 links in 25 domains, and 41,688 flows.
 *   <li>A link without a given capacity gets 115% of its load, or 90% of its load after that cut if that is more,
 *       rounded up. Other cuts can therefore cause more refusals.
 * </ul>
 *
 * <p>Of the operator changes, 30% create a flow, 30% delete one, and 40% change a bandwidth, priority or excluded
 * carrier.
 */
@NullMarked
package io.bulkhead.lab.generate;

import org.jspecify.annotations.NullMarked;
