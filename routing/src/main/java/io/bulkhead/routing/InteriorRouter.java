package io.bulkhead.routing;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.CostAdvertisement;
import io.bulkhead.protocol.LegRequest;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All path search inside one domain. Not thread-safe. Every link and switch starts usable. No search changes the
 * ledger: the caller reserves the legs that it adopts.
 */
public final class InteriorRouter {
    private final CapacityLedger ledger;

    public InteriorRouter(InteriorGraph graph) {
        ledger = new CapacityLedger(graph);
    }

    public CapacityLedger getLedger() {
        return ledger;
    }

    /** Returns whether the state changed. */
    public boolean setLinkUsable(int link, boolean usable) {
        throw new UnsupportedOperationException();
    }

    /** Returns whether the state changed. */
    public boolean setSwitchUsable(int switchNumber, boolean usable) {
        throw new UnsupportedOperationException();
    }

    /** Returns whether all interior links and switches of {@code leg} are usable. */
    public boolean isUsable(Leg leg) {
        throw new UnsupportedOperationException();
    }

    public CostAdvertisement computeAdvertisement() {
        throw new UnsupportedOperationException();
    }

    /**
     * Finds the legs of a request. The caller first releases the flow's previous hold.
     *
     * @param credits reservations of the flow that the caller knows of; those that the request names are added,
     *     unless they are on the same leg
     * @param findLeg returns the leg in use with an ID, or null
     */
    public LegOffer answerRequest(
            LegRequest request, List<Reservation> credits, LongFunction<@Nullable Leg> findLeg) {
        throw new UnsupportedOperationException();
    }

    /**
     * Routes a flow between two switches of this domain. The caller checks {@code exclude_domains}.
     *
     * @param credits the flow's present reservations, the survivor's included
     * @param survivor a usable path that is kept if it complies with {@code spec} and has a partner
     */
    public LocalPlacement placeLocalFlow(
            FlowSpec spec, int sourceSwitch, int destinationSwitch, List<Reservation> credits, @Nullable Leg survivor) {
        throw new UnsupportedOperationException();
    }
}
