package io.bulkhead.allocation;

import static io.bulkhead.routing.InvalidClaimException.MALFORMED;

import com.google.common.primitives.Ints;
import io.bulkhead.allocation.Correction.Alternative;
import io.bulkhead.protocol.CostAlternative;
import io.bulkhead.protocol.CostCorrection;
import io.bulkhead.protocol.CostRow;
import io.bulkhead.protocol.HeldLeg;
import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.protocol.allocation.ShapeWriter;
import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.InvalidClaimException;
import io.bulkhead.routing.Latency;
import io.bulkhead.routing.PortContract;
import io.bulkhead.routing.Terminal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One domain's part of a candidate: the legs that it needs, the request for them, and what the domain holds. */
final class DomainPlan {
    private static final Side[] NO_SIDES = {};

    final int domain;

    /** The candidate's paths that visit the domain, in the order of the request. */
    Side[] sides = NO_SIDES;

    private final Demand demand;
    private boolean isAsked;
    private @Nullable LegAnswer answer;
    private boolean held;
    private boolean hasRaisedLeg;

    DomainPlan(Demand demand, int domain) {
        this.demand = demand;
        this.domain = domain;
    }

    void addSide(Side side) {
        sides = Arrays.copyOf(sides, sides.length + 1);
        sides[sides.length - 1] = side;
    }

    boolean isHeld() {
        return held;
    }

    /** Returns whether a request was made and not answered. */
    boolean lacksAnswer() {
        return isAsked && answer == null;
    }

    boolean hasAnswer() {
        return answer != null;
    }

    void setAnswer(LegAnswer received) {
        if (isAsked) {
            answer = received;
        }
    }

    boolean isWithinTargets() {
        for (Side side : sides) {
            if (side.heldLatencyUs > side.targetUs) {
                return false;
            }
        }
        return held;
    }

    /** Takes over what the domain holds for {@code previous}, if that satisfies this plan. */
    void adoptHold(DomainPlan previous) {
        if (!previous.held || previous.sides.length != sides.length) {
            return;
        }
        for (int shift = 0; shift < sides.length && !held; shift++) {
            held = true;
            for (int index = 0; index < sides.length; index++) {
                Side previousSide = previous.sides[(index + shift) % sides.length];
                held &= sides[index].canAdopt(previousSide);
                sides[index].setHeldLegs(previousSide.heldLegs);
            }
        }
    }

    void discardHold() {
        held = false;
    }

    /** Adds the sides to {@code shape}, without their targets and limits. */
    void addSides(ShapeWriter shape) {
        for (Side side : sides) {
            shape.addSide(side.listTerminals(), side.avoidedSrlgs);
        }
    }

    Step.DomainRequest createRequest(ShapeWriter shape) {
        isAsked = true;
        int[] budgetsUs = new int[2 * sides.length];
        for (int index = 0; index < sides.length; index++) {
            budgetsUs[2 * index] = sides[index].targetUs;
            budgetsUs[2 * index + 1] = sides[index].limitUs;
        }
        return new Step.DomainRequest(domain, shape.buildRequest(demand.spec().getBandwidthKbps(), budgetsUs));
    }

    /** Validates the legs of the answer and records them as held. */
    void readLegs() throws InvalidClaimException {
        LegAnswer received = Objects.requireNonNull(answer);
        if (received.getLegsCount() == 0) {
            return;
        }
        int legCount = 0;
        for (Side side : sides) {
            legCount += side.legs.length;
        }
        DomainCosts.checkSize("legs", received.getLegsCount(), legCount);
        int position = 0;
        for (Side side : sides) {
            HeldLeg[] legs = new HeldLeg[side.legs.length];
            for (int index = 0; index < legs.length; index++) {
                legs[index] = received.getLegs(position++);
                checkLeg(side, side.legs[index], legs[index]);
            }
            side.setHeldLegs(legs);
        }
        held = true;
        for (int sideIndex = 0; sideIndex < sides.length && held; sideIndex++) {
            applyContract(sideIndex);
        }
    }

    /** Raises each transit leg to its latency floor, and turns one above its bandwidth ceiling into a rejection. */
    private void applyContract(int sideIndex) {
        Side side = sides[sideIndex];
        PortContract contract = demand.topology().getContract(domain);
        for (int index = 0; index < side.legs.length; index++) {
            int leg = side.legs[index];
            if (leg == 0 || leg == side.path.links.length) {
                continue;
            }
            int entryIndex = side.path.getEntryIndex(leg);
            int exitIndex = side.path.getExitIndex(leg);
            if (!contract.permitsBandwidth(entryIndex, exitIndex, demand.spec().getBandwidthKbps())) {
                held = false;
                answer = createCeilingRejection(sideIndex, leg);
                return;
            }
            HeldLeg heldLeg = side.heldLegs[index];
            int floorUs = contract.getFloorUs(entryIndex, exitIndex);
            if (Latency.clampLatency(heldLeg.getLatencyUs()) < floorUs) {
                side.heldLegs[index] = heldLeg.toBuilder().setLatencyUs(floorUs).build();
                side.setHeldLegs(side.heldLegs);
                hasRaisedLeg = true;
            }
        }
    }

    /** Returns what the domain would have answered with the interior of its contract. */
    private LegAnswer createCeilingRejection(int sideIndex, int leg) {
        AbstractPath path = sides[sideIndex].path;
        PortContract contract = demand.topology().getContract(domain);
        CostCorrection.Builder correction = CostCorrection.newBuilder().setCapacityLimited(true);
        CostRow.Builder row = correction
                .addAlternativesBuilder()
                .addRowsBuilder()
                .setSide(sideIndex)
                .setTerminal(path.getEntryTerminal(leg));
        int[] exits = demand.topology().exits[domain];
        for (int exitIndex = 0; exitIndex < exits.length; exitIndex++) {
            boolean isPermitted = contract.permitsBandwidth(
                    path.getEntryIndex(leg), exitIndex, demand.spec().getBandwidthKbps());
            correction.addTerminals(Terminal.ofPort(exits[exitIndex] >> 1));
            row.addLatenciesUs(isPermitted ? 0 : Latency.UNREACHABLE);
        }
        return LegAnswer.newBuilder().setCorrection(correction).build();
    }

    private void checkLeg(Side side, int leg, HeldLeg heldLeg) throws InvalidClaimException {
        if (heldLeg.getId() == 0 || (demand.spec().getBidirectional() && heldLeg.getReverseId() == 0)) {
            throw new InvalidClaimException(MALFORMED, "leg ID is 0");
        }
        if (leg > 0 && leg < side.path.links.length) {
            int latencyUs = Latency.clampLatency(heldLeg.getLatencyUs());
            demand.topology()
                    .checkLatency(domain, side.path.getEntryIndex(leg), side.path.getExitIndex(leg), latencyUs);
        }
        if (heldLeg.getDomainsCount() > 0
                && !Collections.disjoint(demand.spec().getExcludeDomainsList(), heldLeg.getDomainsList())) {
            throw new InvalidClaimException(MALFORMED, "a leg visits one of excluded_domains");
        }
        int maxSrlgCount = demand.topology().getSrlgCount();
        if (heldLeg.getSharedSrlgsCount() > maxSrlgCount) {
            throw new InvalidClaimException(
                    MALFORMED,
                    "shared_srlgs has " + heldLeg.getSharedSrlgsCount() + " values, at most " + maxSrlgCount
                            + " allowed");
        }
        for (int index = 0; index < heldLeg.getSharedSrlgsCount(); index++) {
            int srlg = heldLeg.getSharedSrlgs(index);
            if (!demand.topology().hasSrlg(srlg) || Ints.contains(side.avoidedSrlgs, srlg)) {
                throw new InvalidClaimException(
                        MALFORMED,
                        "shared SRLG " + Integer.toUnsignedString(srlg) + " is unknown or was to be avoided");
            }
        }
    }

    /** Adds the correction of an answer that is not within the targets, so that the next search differs. */
    void addFindings(Findings findings) throws InvalidClaimException {
        LegAnswer received = Objects.requireNonNull(answer);
        if (!received.hasCorrection() && hasRaisedLeg) {
            // The domain may be honest, and its contract out of date. An empty alternative excludes only these legs.
            received = LegAnswer.newBuilder()
                    .setCorrection(CostCorrection.newBuilder().addAlternatives(CostAlternative.getDefaultInstance()))
                    .build();
        } else if (!received.hasCorrection()) {
            throw new InvalidClaimException(MALFORMED, "an answer above target_us has no correction");
        }
        Correction correction = new CorrectionParser(demand, domain, sides).parseCorrection(received.getCorrection());
        findings.addCorrection(received.getCorrection(), correction);
        if (!correction.contradictsPaths(sides[0].path, sides.length == 2 ? sides[1].path : null)) {
            findings.proposeExclusion(excludeLegs(correction));
        } else {
            findings.markCandidateCorrected();
        }
    }

    /** Returns the statement that these legs are not all used together. */
    private Correction excludeLegs(Correction correction) {
        List<Alternative> alternatives = new ArrayList<>();
        for (int index = 0; index < sides.length; index++) {
            for (int leg : sides[index].legs) {
                AbstractPath path = sides[index].path;
                LegBounds bounds = LegBounds.excludeLeg(
                        demand.getEndpointIndex(domain), path.getEntryIndex(leg), path.getExitIndex(leg));
                alternatives.add(index == 0 ? new Alternative(bounds, null) : new Alternative(null, bounds));
            }
        }
        return new Correction(domain, correction.firstAssumedSrlgs(), correction.secondAssumedSrlgs(), alternatives);
    }

    /** The legs of one path in the domain. */
    static final class Side {
        private static final HeldLeg[] NO_LEGS = {};

        final int pathIndex;
        final AbstractPath path;

        /** Indexes in {@code path}. */
        final int[] legs;

        final int[] avoidedSrlgs;
        final int targetUs;
        final int limitUs;

        // Meaningful only if the plan is held. The legs are parallel to {@code legs}.
        HeldLeg[] heldLegs = NO_LEGS;
        int heldLatencyUs;
        int[] heldSrlgs = IntSets.EMPTY;

        Side(int pathIndex, AbstractPath path, int[] legs, int[] avoidedSrlgs, int targetUs, int limitUs) {
            this.pathIndex = pathIndex;
            this.path = path;
            this.legs = legs;
            this.avoidedSrlgs = avoidedSrlgs;
            this.targetUs = targetUs;
            this.limitUs = limitUs;
        }

        private int[] listTerminals() {
            int[] terminals = new int[2 * legs.length];
            for (int index = 0; index < legs.length; index++) {
                terminals[2 * index] = path.getEntryTerminal(legs[index]);
                terminals[2 * index + 1] = path.getExitTerminal(legs[index]);
            }
            return terminals;
        }

        private void setHeldLegs(HeldLeg[] newLegs) {
            heldLegs = newLegs;
            heldLatencyUs = 0;
            heldSrlgs = IntSets.EMPTY;
            for (HeldLeg leg : heldLegs) {
                heldLatencyUs = Latency.add(heldLatencyUs, Latency.clampLatency(leg.getLatencyUs()));
                for (int index = 0; index < leg.getSharedSrlgsCount(); index++) {
                    heldSrlgs = IntSets.add(heldSrlgs, leg.getSharedSrlgs(index));
                }
            }
        }

        private boolean canAdopt(Side previous) {
            if (previous.legs.length != legs.length || previous.heldLatencyUs > targetUs) {
                return false;
            }
            for (int index = 0; index < legs.length; index++) {
                if (!path.hasSameTerminals(legs[index], previous.path, previous.legs[index])) {
                    return false;
                }
            }
            for (int srlg : previous.heldSrlgs) {
                if (Ints.contains(avoidedSrlgs, srlg)) {
                    return false;
                }
            }
            return true;
        }
    }
}
