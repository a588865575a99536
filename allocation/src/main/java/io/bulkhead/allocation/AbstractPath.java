package io.bulkhead.allocation;

import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.Terminal;

/** A path over virtual big switches: one leg, then a boundary link and a leg for each further visit to a domain. */
final class AbstractPath {
    private final Demand demand;

    /** Directed boundary links. */
    final int[] links;

    /** The lower bound on each leg's latency under which the path was found. */
    final int[] legLatenciesUs;

    final int latencyUs;

    AbstractPath(Demand demand, int[] links, int[] legLatenciesUs, int latencyUs) {
        this.demand = demand;
        this.links = links;
        this.legLatenciesUs = legLatenciesUs;
        this.latencyUs = latencyUs;
    }

    int getLegCount() {
        return legLatenciesUs.length;
    }

    int getDomain(int leg) {
        return leg == 0 ? demand.sourceDomain() : demand.topology().getToDomain(links[leg - 1]);
    }

    int getEntryIndex(int leg) {
        return leg == 0 ? demand.getEndpointIndex(getDomain(leg)) : demand.topology().exitIndexes[links[leg - 1] ^ 1];
    }

    int getExitIndex(int leg) {
        return leg == links.length
                ? demand.getEndpointIndex(getDomain(leg))
                : demand.topology().exitIndexes[links[leg]];
    }

    int getCell(int leg) {
        return demand.getCell(getDomain(leg), getEntryIndex(leg), getExitIndex(leg));
    }

    int getEntryTerminal(int leg) {
        return leg == 0 ? Terminal.ofEndpoint(demand.sourceEndpoint()) : Terminal.ofPort(links[leg - 1] >> 1);
    }

    int getExitTerminal(int leg) {
        return leg == links.length
                ? Terminal.ofEndpoint(demand.destinationEndpoint())
                : Terminal.ofPort(links[leg] >> 1);
    }

    /** Returns the indexes of the legs in {@code domain}. */
    int[] getLegsIn(int domain) {
        int[] legs = IntSets.EMPTY;
        for (int leg = 0; leg < getLegCount(); leg++) {
            if (getDomain(leg) == domain) {
                legs = IntSets.add(legs, leg);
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
            srlgs = IntSets.union(srlgs, demand.topology().linkSrlgs[link >> 1]);
        }
        return srlgs;
    }
}
