package io.bulkhead.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.LinkSearch.End;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.Terminal;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A path over virtual big switches: one leg, then a boundary link and a leg for each further visit to a domain. */
final class AbstractPath {
    private static final int[][] SINGLE_LEGS =
            IntStream.range(0, 16).mapToObj(leg -> new int[] {leg}).toArray(int[][]::new);

    private final BoundaryTopology topology;
    final End source;
    final End destination;

    /** Directed boundary links. */
    final int[] links;

    /** The lower bound on each leg's latency under which the path was found. */
    final int[] legLatenciesUs;

    final int latencyUs;

    AbstractPath(
            BoundaryTopology topology, End source, End destination, int[] links, int[] legLatenciesUs, int latencyUs) {
        this.topology = topology;
        this.source = source;
        this.destination = destination;
        this.links = links;
        this.legLatenciesUs = legLatenciesUs;
        this.latencyUs = latencyUs;
    }

    int getLegCount() {
        return legLatenciesUs.length;
    }

    int getDomain(int leg) {
        return leg == 0 ? source.domain() : topology.getToDomain(links[leg - 1]);
    }

    int getEntryIndex(int leg) {
        return leg == 0 ? topology.exits[getDomain(leg)].length : topology.exitIndexes[links[leg - 1] ^ 1];
    }

    int getExitIndex(int leg) {
        return leg == links.length ? topology.exits[getDomain(leg)].length : topology.exitIndexes[links[leg]];
    }

    /** Returns whether {@code leg} has the same terminals as {@code otherLeg} of {@code other}, in the same domain. */
    boolean hasSameTerminals(int leg, AbstractPath other, int otherLeg) {
        return getEntryIndex(leg) == other.getEntryIndex(otherLeg) && getExitIndex(leg) == other.getExitIndex(otherLeg);
    }

    /** This must end in a region's outside domain, and {@code next} start there. */
    AbstractPath appendPath(AbstractPath next) {
        return new AbstractPath(
                topology,
                source,
                next.destination,
                Ints.concat(links, next.links),
                Ints.concat(Arrays.copyOf(legLatenciesUs, links.length), next.legLatenciesUs),
                latencyUs + next.latencyUs);
    }

    int getEntryTerminal(int leg) {
        return leg == 0 ? Terminal.ofEndpoint(source.endpoint()) : Terminal.ofPort(links[leg - 1] >> 1);
    }

    int getExitTerminal(int leg) {
        return leg == links.length ? Terminal.ofEndpoint(destination.endpoint()) : Terminal.ofPort(links[leg] >> 1);
    }

    /** Returns the indexes of the legs in {@code domain}. Read-only. */
    int[] getLegsIn(int domain) {
        int[] legs = IntSets.EMPTY;
        for (int leg = 0; leg < getLegCount(); leg++) {
            if (getDomain(leg) == domain) {
                legs = legs.length == 0 && leg < SINGLE_LEGS.length ? SINGLE_LEGS[leg] : IntSets.add(legs, leg);
            }
        }
        return legs;
    }

    boolean visitsDomain(int domain) {
        for (int leg = 0; leg < getLegCount(); leg++) {
            if (getDomain(leg) == domain) {
                return true;
            }
        }
        return false;
    }

    /** Returns the shared SRLGs of the boundary links. */
    int[] getBoundarySrlgs() {
        int[] srlgs = IntSets.EMPTY;
        for (int link : links) {
            srlgs = IntSets.union(srlgs, topology.linkSrlgs[link >> 1]);
        }
        return srlgs;
    }
}
