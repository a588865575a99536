package io.bulkhead.routing;

import io.bulkhead.protocol.LegCredit;
import io.bulkhead.protocol.LegRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The reservations that a request may use, for each direction of its flow. */
public record Credits(List<Reservation> forward, List<Reservation> reverse) {
    /**
     * Finds the legs that {@code request} names as credits.
     *
     * @param ingressCredits the flow's first legs if its ingress is in this domain; null to take the request's word
     * @param reverseIngressCredits the same for the reverse direction of a bidirectional flow
     * @param findLeg returns the leg in use with an ID, or null
     */
    public static Credits resolveCredits(
            LegRequest request,
            @Nullable List<Reservation> ingressCredits,
            @Nullable List<Reservation> reverseIngressCredits,
            LongFunction<@Nullable Leg> findLeg) {
        return new Credits(
                mergeCredits(request.getCreditsList(), ingressCredits, findLeg),
                mergeCredits(request.getReverseCreditsList(), reverseIngressCredits, findLeg));
    }

    private static List<Reservation> mergeCredits(
            List<LegCredit> requested,
            @Nullable List<Reservation> ingressCredits,
            LongFunction<@Nullable Leg> findLeg) {
        List<Reservation> knownCredits = ingressCredits == null ? List.of() : ingressCredits;
        if (requested.isEmpty()) {
            return knownCredits;
        }
        List<Reservation> credits = new ArrayList<>(knownCredits);
        for (int index = 0; index < requested.size(); index++) {
            LegCredit credit = requested.get(index);
            Leg leg = credit.getFirstLeg() && ingressCredits != null ? null : findLeg.apply(credit.getLegId());
            if (leg != null) {
                credits.add(new Reservation(leg, Integer.toUnsignedLong(credit.getBandwidthKbps())));
            }
        }
        return credits;
    }
}
