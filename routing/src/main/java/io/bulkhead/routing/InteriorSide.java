package io.bulkhead.routing;

/** The legs that one of a flow's paths needs inside a domain. */
final class InteriorSide {
    /** The start switch and the end switch of each leg. */
    private final int[] switches;

    /** A solution within this latency ends the search. */
    final int targetUs;

    /** A solution above this latency is of no use. */
    final int limitUs;

    final RiskList avoidedRisks;

    InteriorSide(int[] switches, int targetUs, int limitUs, RiskList avoidedRisks) {
        this.switches = switches;
        this.targetUs = targetUs;
        this.limitUs = limitUs;
        this.avoidedRisks = avoidedRisks;
    }

    int getLegCount() {
        return switches.length / 2;
    }

    int getStartSwitch(int leg) {
        return switches[2 * leg];
    }

    int getEndSwitch(int leg) {
        return switches[2 * leg + 1];
    }
}
