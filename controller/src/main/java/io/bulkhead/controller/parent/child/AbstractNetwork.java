package io.bulkhead.controller.parent.child;

import io.bulkhead.allocation.DomainCosts;
import io.bulkhead.allocation.OutsideCosts;
import io.bulkhead.allocation.TopologyView;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.PortStatus;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.InvalidClaimException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the children say of their ports and costs, cross-checked, and the view of it that searches use. */
public final class AbstractNetwork {

    /** Each applied change discards the searches' caches, so each domain gets only a share of them. */
    private static final int CHANGE_BURST_COUNT = 32;

    private static final long CHANGE_INTERVAL_NS = 100 * Timing.MS;
    private static final long QUARANTINED_CHANGE_INTERVAL_NS = 2_000 * Timing.MS;

    /** Far above what the damping in an honest domain lets through. */
    private static final int CHURN_BURST_COUNT = 1_000;

    private static final long CHURN_INTERVAL_NS = 10 * Timing.MS;

    /** Churn freezes the last costs that had stood for this long, until an operator releases the domain. */
    private static final long STABLE_COSTS_NS = 100 * Timing.MS;

    private static final String CHURN_EVIDENCE = "churn";

    /** One domain's claims that have not reached the view yet. */
    /** The neighbours of a new leader report its tokens within this time. */
    private static final long LINK_CONFIRMATION_NS = 250 * Timing.MS;

    private static final class Claims {
        final TokenBucket changeLimit;

        /** Separate, because a neighbour can cause these by changing its token. */
        final TokenBucket portChangeLimit;

        final TokenBucket churnLimit;
        long appliedNs;
        long advertisedNs;
        boolean hasPortChanges;

        /** The time of the first advertisement of its session. */
        long joinedNs;

        @Nullable
        DomainCosts stableCosts;

        @Nullable
        CostAdvertisement advertisement;

        Claims(long nowNs) {
            changeLimit = new TokenBucket(CHANGE_BURST_COUNT, CHANGE_INTERVAL_NS);
            portChangeLimit = new TokenBucket(CHANGE_BURST_COUNT, CHANGE_INTERVAL_NS);
            churnLimit = new TokenBucket(CHURN_BURST_COUNT, CHURN_INTERVAL_NS);
            advertisedNs = nowNs;
            appliedNs = nowNs - QUARANTINED_CHANGE_INTERVAL_NS;
        }
    }

    private final BoundaryTopology topology;
    private final Children children;
    private final TrustRegistry trust;
    private final NetworkChanges changes;
    private final Claims[] claims;
    private final @Nullable DomainCosts[] costs;

    /** By directed link: what the domain that it leaves says of its end. */
    private final PortStatus[] ports;

    private final BitSet usableLinks = new BitSet();
    private BitSet drainedLinks = new BitSet();
    private BitSet drainedDomains = new BitSet();
    private BitSet excludedDomains = new BitSet();
    private @Nullable TopologyView view;
    private long viewCount;
    private @Nullable DomainCosts outsideCosts;
    private @Nullable TopologyView outsideView;

    public AbstractNetwork(
            BoundaryTopology topology, Children children, TrustRegistry trust, NetworkChanges changes, long nowNs) {
        this.topology = topology;
        this.children = children;
        this.trust = trust;
        this.changes = changes;
        claims = new Claims[topology.getDomainCount()];
        Arrays.setAll(claims, domain -> new Claims(nowNs));
        costs = new DomainCosts[claims.length];
        ports = new PortStatus[topology.getDirectedLinkCount()];
        Arrays.fill(ports, PortStatus.getDefaultInstance());
    }

    public boolean isAvailable(int domain) {
        return costs[domain] != null;
    }

    public @Nullable DomainCosts findCosts(int domain) {
        return costs[domain];
    }

    public long getViewCount() {
        return viewCount;
    }

    public TopologyView getView() {
        if (view == null || !excludedDomains.equals(trust.getExcludedDomains())) {
            excludedDomains = trust.getExcludedDomains();
            viewCount++;
            outsideView = null;
            view = createView(new BitSet(), Map.of()).withoutTransit(excludedDomains);
        }
        return view;
    }

    /** In a region: sets the {@link OutsideCosts}, or null while the group above is absent. */
    public void setOutsideCosts(@Nullable DomainCosts newCosts) {
        outsideCosts = newCosts;
        outsideView = null;
    }

    /** Returns {@link #getView} with transit through the outside domain, if its costs are known. */
    public @Nullable TopologyView findOutsideView() {
        if (outsideCosts == null) {
            return null;
        }
        TopologyView insideView = getView();
        if (outsideView == null) {
            outsideView = insideView.withOutsideCosts(outsideCosts);
        }
        return outsideView;
    }

    /** Returns the view that searches would have without {@code cutLinks}, and with other costs for some domains. */
    public TopologyView createView(BitSet cutLinks, Map<Integer, DomainCosts> costsByDomain) {
        BitSet links = (BitSet) usableLinks.clone();
        links.andNot(drainedLinks);
        links.andNot(cutLinks);
        @Nullable DomainCosts[] viewCosts = costs.clone();
        costsByDomain.forEach((domain, domainCosts) -> viewCosts[domain] = domainCosts);
        BitSet unconfirmedLinks = new BitSet();
        for (int link = usableLinks.nextClearBit(0);
                link < topology.getLinkCount();
                link = usableLinks.nextClearBit(link + 1)) {
            unconfirmedLinks.set(
                    link,
                    getLinkState(link) == LinkStatus.State.UNCONFIRMED
                            && !drainedLinks.get(link)
                            && !cutLinks.get(link));
        }
        return new TopologyView(topology, viewCosts, links, unconfirmedLinks);
    }

    /** The caller must not change the arguments afterwards. */
    public void setDrained(BitSet links, BitSet domains) {
        drainedLinks.stream().filter(link -> !links.get(link)).forEach(changes::onLinkUsable);
        drainedDomains.stream().filter(domain -> !domains.get(domain)).forEach(changes::onDomainAdmitted);
        drainedLinks = links;
        drainedDomains = domains;
        view = null;
    }

    /** Includes the links of drained SRLGs. The caller must not change it. */
    public BitSet getDrainedLinks() {
        return drainedLinks;
    }

    /** Returns the union of {@code domains} and the drained ones, and changes neither. */
    public BitSet addDrainedDomains(BitSet domains) {
        if (drainedDomains.isEmpty()) {
            return domains;
        }
        BitSet union = (BitSet) domains.clone();
        union.or(drainedDomains);
        return union;
    }

    public LinkStatus.State getLinkState(int link) {
        if (ports[2 * link].getDown() || ports[2 * link + 1].getDown()) {
            return LinkStatus.State.DOWN;
        }
        return usableLinks.get(link) ? LinkStatus.State.UP : LinkStatus.State.UNCONFIRMED;
    }

    /** Applies a port-down report immediately. {@link #applyClaims} applies port-up reports. */
    public void onPortStatus(Child child, PortStatus status) throws InvalidClaimException {
        int link = status.getPort();
        int exit = topology.findExit(child.number, link);
        if (exit < 0) {
            throw new InvalidClaimException(
                    InvalidClaimException.PHANTOM_PORT,
                    "port " + Integer.toUnsignedString(link) + " is not a port of " + child.id);
        }
        ports[exit] = status;
        if (status.getSentToken() != 0 || status.getDown()) {
            child.unread.markPortWorking(link);
        }
        if (isCorroborated(link)) {
            claims[child.number].hasPortChanges |= !usableLinks.get(link);
        } else if (usableLinks.get(link)) {
            usableLinks.clear(link);
            view = null;
        }
    }

    /** Returns false if the port at which {@code directedLink} starts is down, or its switch is unavailable. */
    public boolean canSendFrames(int directedLink) {
        return ports[directedLink].getSentToken() != 0;
    }

    /** Each end must have received the token that the other says it sent, which proves that exact pair of ports. */
    private boolean isCorroborated(int link) {
        return isHeard(ports[2 * link], ports[2 * link + 1]) && isHeard(ports[2 * link + 1], ports[2 * link]);
    }

    private static boolean isHeard(PortStatus sender, PortStatus receiver) {
        return !sender.getDown() && sender.getSentToken() != 0 && sender.getSentToken() == receiver.getReceivedToken();
    }

    public void onAdvertisement(Child child, CostAdvertisement advertisement, long nowNs) {
        Claims pending = claims[child.number];
        if (trust.hasEvidence(child.number, CHURN_EVIDENCE) && costs[child.number] != null) {
            return;
        }
        if (nowNs - pending.advertisedNs >= STABLE_COSTS_NS && costs[child.number] != null) {
            pending.stableCosts = costs[child.number];
        }
        if (costs[child.number] == null && pending.advertisement == null) {
            pending.joinedNs = nowNs;
        }
        pending.advertisedNs = nowNs;
        pending.advertisement = advertisement;
        if (!pending.churnLimit.tryAcquire(nowNs)) {
            trust.quarantine(
                    child.number,
                    CHURN_EVIDENCE,
                    "sent more than " + 1_000 * Timing.MS / CHURN_INTERVAL_NS + " advertisements a second");
            if (pending.stableCosts != null) {
                costs[child.number] = pending.stableCosts;
                changes.onCostsChanged(child.number);
                pending.advertisement = null;
                view = null;
            }
        }
    }

    /** The domain's ports stay as they were, since silence is not failure, but no new path can use it. */
    public void onSessionLost(Child child) {
        claims[child.number].advertisement = null;
        costs[child.number] = null;
        view = null;
    }

    public void applyClaims(long nowNs) {
        for (Child child : children.getAll()) {
            Claims pending = claims[child.number];
            if (pending.advertisement == null && !pending.hasPortChanges) {
                continue;
            }
            boolean isDamped =
                    trust.isQuarantined(child.number) && nowNs - pending.appliedNs < QUARANTINED_CHANGE_INTERVAL_NS;
            boolean hasToken = !isDamped
                    && (pending.advertisement == null ? pending.portChangeLimit : pending.changeLimit)
                            .tryAcquire(nowNs);
            if (hasToken) {
                pending.appliedNs = nowNs;
                applyClaims(child, pending);
            }
        }
    }

    private void applyClaims(Child child, Claims pending) {
        for (int link = 0; pending.hasPortChanges && link < topology.getLinkCount(); link++) {
            if (topology.findExit(child.number, link) >= 0 && isCorroborated(link) && !usableLinks.get(link)) {
                usableLinks.set(link);
                changes.onLinkUsable(link);
            }
        }
        pending.hasPortChanges = false;
        if (pending.advertisement != null) {
            try {
                costs[child.number] = DomainCosts.parse(topology, child.number, pending.advertisement)
                        .restrictTransit(topology.getContract(child.number));
                changes.onCostsChanged(child.number);
            } catch (InvalidClaimException e) {
                // The last valid costs stay, for the flows that begin or end in the domain.
                trust.quarantine(child.number, e.getKind(), e.getDetail());
            }
            pending.advertisement = null;
        }
        view = null;
    }

    /** Returns whether the child is unknown only for the moment: it, or a domain in it, is electing a leader or confirming its links. */
    public boolean isJoining(Child child, long nowNs) {
        DomainCosts childCosts = costs[child.number];
        if (child.getSession() == null) {
            return child.isFailingOver(nowNs);
        }
        return (childCosts != null && childCosts.awaitsDomain)
                || (nowNs - claims[child.number].joinedNs < LINK_CONFIRMATION_NS
                        && (childCosts == null || hasUnconfirmedLink(child)));
    }

    /** A link to an absent neighbour does not count. */
    private boolean hasUnconfirmedLink(Child child) {
        return IntStream.range(0, topology.getLinkCount())
                .anyMatch(link -> topology.findExit(child.number, link) >= 0
                        && !topology.isOuterLink(link)
                        && isAvailable(topology.getFromDomain(2 * link))
                        && isAvailable(topology.getToDomain(2 * link))
                        && getLinkState(link) == LinkStatus.State.UNCONFIRMED);
    }

    /** Returns whether a new path may take the boundary link. */
    public boolean isUsable(int link) {
        return usableLinks.get(link) && !drainedLinks.get(link);
    }
}
