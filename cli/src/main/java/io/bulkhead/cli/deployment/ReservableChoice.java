package io.bulkhead.cli.deployment;

import static io.bulkhead.model.network.LinkCapacities.DEFAULT_RESERVABLE_PERCENT;
import static io.bulkhead.model.network.NetworkFile.formatMbps;

import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.LinkCapacities;
import io.bulkhead.model.network.Network;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Chooses the reservable rates of the links that a release before 0.5.0 let flows reserve completely. */
final class ReservableChoice {
    private static final String OPTION = "--reservable-percent";

    @Option(
            names = OPTION,
            paramLabel = "PERCENT",
            description =
                    "How much of its capacity flows may reserve, for each link from before 0.5.0. Required if the usual "
                            + DEFAULT_RESERVABLE_PERCENT + " leaves a link too little room.")
    private @Nullable Integer percent;

    /**
     * Returns {@code network} with the chosen rates.
     *
     * @param reservedKbps the reservations of the links that have no reservable rate yet, by ID
     */
    Network chooseRates(Network network, Map<String, Long> reservedKbps, PrintWriter output) {
        if (percent != null && (percent < 1 || percent > 100)) {
            throw new IllegalArgumentException(OPTION + "=" + percent + "; expected 1 to 100");
        }
        // Any other rate is the operator's, or that of an interrupted upgrade.
        Predicate<Link> needsChoice = link -> reservedKbps.containsKey(link.id()) && link.hasDefaultReservableRate();
        if (percent == null) {
            checkRoom(network.links().stream().filter(needsChoice).toList(), reservedKbps, output);
            return network;
        }
        int chosenPercent = percent;
        return network.withLinks(network.links().stream()
                .map(link -> needsChoice.test(link)
                        ? link.withReservableKbps(
                                LinkCapacities.computeReservableKbps(link.capacityKbps(), chosenPercent))
                        : link)
                .toList());
    }

    /** Lists the links that could not take the flows of the busiest link beside their own, and throws if there is one. */
    private static void checkRoom(List<Link> links, Map<String, Long> reservedKbps, PrintWriter output) {
        long busiestKbps = links.isEmpty() ? 0 : Collections.max(reservedKbps.values());
        boolean lacksRoom = false;
        for (Link link : links) {
            long linkKbps = reservedKbps.getOrDefault(link.id(), 0L);
            if (linkKbps + busiestKbps > link.reservableKbps()) {
                lacksRoom = true;
                output.printf(
                        "link %s: %s Mbit/s reserved; its limit would fall from %s to %s%s%n",
                        link.id(),
                        formatMbps(linkKbps),
                        formatMbps(link.capacityKbps()),
                        formatMbps(link.reservableKbps()),
                        linkKbps > link.reservableKbps() ? ", so it would admit no flow" : "");
            }
        }
        if (lacksRoom) {
            output.flush();
            throw new IllegalArgumentException(
                    "nothing was changed: with " + DEFAULT_RESERVABLE_PERCENT
                            + "% of its capacity reservable, each link above lacks room for a reroute of the busiest link's "
                            + formatMbps(busiestKbps) + " Mbit/s. No choice evicts a flow:\n  " + OPTION + " "
                            + DEFAULT_RESERVABLE_PERCENT
                            + " leaves room for labels and framing.\n  " + OPTION
                            + " 100 keeps the room for reroutes, but flows within their bandwidth can overload a full link.\n"
                            + "  To choose for each link, set reservable_mbps in a copy of network.json, and use 'bulkhead network apply'.");
        }
    }
}
