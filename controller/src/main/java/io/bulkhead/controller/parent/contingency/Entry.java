package io.bulkhead.controller.parent.contingency;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.model.Refusal;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PlanEntryRecord;
import io.bulkhead.protocol.PlannedIngress;
import io.bulkhead.protocol.PlannedPath;
import io.bulkhead.routing.RankedHolds;
import io.bulkhead.routing.Ranks;
import io.bulkhead.routing.Ranks.Urgency;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A flow that a plan's risk would damage, and the allocator's result for it. It lasts until the flow changes. */
final class Entry implements RankedHolds.Hold {
    static final int NO_DOMAIN = -1;

    /** Stands for a domain that cannot be identified. */
    static final int ANY_DOMAIN = -2;

    private static final Route[] NO_ROUTES = {};

    enum State {
        /** It has no demand, because its flow is not at rest, or a domain has held it up. */
        IDLE,
        NEGOTIATING,
        /** It has its holds, and its dormant routes await their probes. */
        VERIFYING,
        /** It has new paths that an activation can use, a refusal, or both. */
        READY
    }

    /** The state of one direction of the flow that the entry applies to. */
    static final class Side {
        final Flow direction;
        final long epoch;
        final List<Path> oldPaths;
        final List<Path> brokenPaths;

        /** What a new standby avoids. An inspection can correct them. */
        final List<Integer> survivorSrlgs;

        /** With their versions and route labels, unless the plan is a what-if. */
        List<PathRecord> newPaths = List.of();

        Side(Flow direction, List<Path> brokenForwardPaths) {
            this.direction = direction;
            epoch = direction.getEpoch();
            oldPaths = direction.getPaths();
            brokenPaths = oldPaths.stream()
                    .filter(path -> Path.findVersion(brokenForwardPaths, path.version) != null)
                    .toList();
            survivorSrlgs = listSurvivorSrlgs();
        }

        List<Integer> listSurvivorSrlgs() {
            Path survivor = oldPaths.size() == brokenPaths.size() ? null : findSurvivor();
            return survivor == null ? List.of() : survivor.getRecord().getSharedSrlgsList();
        }

        @Nullable
        Path findSurvivor() {
            return oldPaths.stream()
                    .filter(path -> !brokenPaths.contains(path))
                    .findFirst()
                    .orElse(null);
        }

        /** Both directions have the same versions. */
        long getRecordKey() {
            return direction.isReverse()
                    ? -newPaths.get(0).getVersion()
                    : newPaths.get(0).getVersion();
        }
    }

    final int slot;
    final Flow flow;
    final long revision;
    final int bandwidthKbps;

    /** The forward direction comes first. */
    final List<Side> sides;

    final boolean isBidirectional;
    final boolean hasSurvivor;
    final int rank;

    /** The entry only keeps others from its capacity, since the other members of a diversity group may move in the same cut. */
    final boolean isPlaceholder;

    /** The flow is at rest, so an activation may free its broken paths and commit new ones. */
    final boolean isPlannable;

    // An activation reads 40,000 entries in a few milliseconds, so these fields spare it the paths.
    final Route[] brokenRoutes;
    private final long firstParticipants;
    private final long lastParticipants;
    Route[] newRoutes = NO_ROUTES;
    /** The directed boundary links of its new paths. */
    int[] newLinks = IntArrays.EMPTY_ARRAY;

    /** Those of {@link #newLinks} on which its moved survivor has the capacity already. No other entry can take that. */
    int[] sharedLinks = IntArrays.EMPTY_ARRAY;

    private int[] unsharedLinks = IntArrays.EMPTY_ARRAY;

    /** The rank of its holds. See {@link PlanDemands#submitEntry}. */
    int heldRank;

    State state = State.IDLE;
    PlanDemands.@Nullable EntryDemand demand;

    /** The refused demand for a pair, while {@link #demand} is for one path. */
    PlanDemands.@Nullable EntryDemand pairDemand;

    boolean hasNewPaths;
    boolean movesSurvivor;
    long plannedNs;

    /** Set unless the new paths make the flow compliant. */
    @Nullable
    Refusal refusal;

    /** The domain on whose word it has no result. */
    int blamedDomain = NO_DOMAIN;

    /** The results that it has lost since the last that lasted. */
    int lossCount;

    Entry(int slot, Flow flow, List<Path> brokenPaths, Overlay overlay) {
        this.slot = slot;
        this.flow = flow;
        revision = flow.getRevision();
        bandwidthKbps = flow.getSpec().getBandwidthKbps();
        sides = flow.getDirections().stream()
                .map(direction -> new Side(direction, brokenPaths))
                .toList();
        isBidirectional = sides.size() > 1;
        hasSurvivor = brokenPaths.size() < flow.getPaths().size();
        rank = Ranks.computeRank(hasSurvivor ? Urgency.DEGRADED : Urgency.DISCONNECTED, flow.getPriority());
        isPlaceholder = flow.getGroup() != null;
        isPlannable = isPlannable(flow);
        brokenRoutes = sides.stream()
                .flatMap(side -> side.brokenPaths.stream())
                .map(path -> path.route)
                .filter(Objects::nonNull)
                .toArray(Route[]::new);
        firstParticipants = overlay.findParticipants(brokenPaths.get(0));
        lastParticipants = overlay.findParticipants(brokenPaths.get(brokenPaths.size() - 1));
    }

    private static boolean isPlannable(Flow flow) {
        return flow.wasPlaced()
                && flow.isLogged()
                && flow.findAwaitedDirection() == null
                && flow.isAligned()
                && !flow.getSpec().getPinned();
    }

    boolean isCurrent() {
        return flow.getRevision() == revision
                && !flow.isDeleteRequested()
                // A record that is still to be written has the same epoch.
                && (isPlannable ? flow.findAwaitedDirection() == null : !isPlannable(flow))
                && sides.stream()
                        .allMatch(side -> side.direction.getEpoch() == side.epoch
                                && side.direction.getPaths().equals(side.oldPaths)
                                && side.listSurvivorSrlgs().equals(side.survivorSrlgs));
    }

    /** Returns whether a negotiation in progress has holds for it. */
    boolean hasCandidate() {
        return state == State.NEGOTIATING
                && demand != null
                && !demand.getDomains().isEmpty();
    }

    /** Returns the {@link Overlay#findParticipants} of its broken paths. */
    long getParticipants() {
        return firstParticipants | lastParticipants;
    }

    /** Returns whether each of its broken paths has one of {@code failedParticipants}. */
    boolean isTriggered(long failedParticipants) {
        return isPlannable
                && (firstParticipants & failedParticipants) != 0
                && (lastParticipants & failedParticipants) != 0;
    }

    /** Follows a change of the sides' new paths, which have {@code routes} unless the plan is a what-if. */
    void setNewPaths(List<Route> routes) {
        newRoutes = routes.toArray(NO_ROUTES);
        IntArrayList links = new IntArrayList();
        IntArrayList shared = new IntArrayList(0);
        for (Side side : sides) {
            Path survivor = movesSurvivor ? side.findSurvivor() : null;
            Route survivingRoute = survivor == null ? null : survivor.route;
            for (PathRecord path : side.newPaths) {
                for (int link : path.getRoute().getLinksList()) {
                    (survivingRoute != null && survivingRoute.usesLink(link) ? shared : links).add(link);
                }
            }
        }
        unsharedLinks = links.toIntArray();
        sharedLinks = shared.toIntArray();
        newLinks = shared.isEmpty() ? unsharedLinks : Ints.concat(unsharedLinks, sharedLinks);
    }

    List<Path> getKeptPaths(Side side) {
        return hasSurvivor && !movesSurvivor ? List.of(Objects.requireNonNull(side.findSurvivor())) : List.of();
    }

    @Override
    public int getOrder() {
        return RankedHolds.computeOrder(heldRank, bandwidthKbps);
    }

    @Override
    public int[] getLinks() {
        return unsharedLinks;
    }

    @Override
    public long getBandwidthKbps() {
        return bandwidthKbps;
    }

    PlannedIngress createIngress(Side side) {
        Path survivor = side.findSurvivor();
        PlannedIngress.Builder ingress = PlannedIngress.newBuilder()
                .setSlot(slot)
                .setFlowKey(side.direction.key)
                .setEpoch(side.epoch + 1)
                .setRevision(revision)
                .setSurvivingVersion(survivor == null ? 0 : survivor.version)
                .setKeepsSurvivor(hasSurvivor && !movesSurvivor);
        for (PathRecord path : side.newPaths) {
            ingress.addPaths(PlannedPath.newBuilder()
                    .setVersion(path.getVersion())
                    .setFirstLegId(path.getFirstLegId())
                    .setRouteLabel(path.getRoute().getLabel()));
        }
        return ingress.build();
    }

    PlanEntryRecord createRecord(long planId, Side side) {
        return PlanEntryRecord.newBuilder()
                .setPlan(planId)
                .setSlot(slot)
                .setFlowKey(side.direction.key)
                .setEpoch(side.epoch + 1)
                .setRevision(revision)
                .addAllPaths(side.newPaths)
                .build();
    }
}
