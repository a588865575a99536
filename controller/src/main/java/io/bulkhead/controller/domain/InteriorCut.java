package io.bulkhead.controller.domain;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Footprint;
import io.bulkhead.routing.InteriorRouter;
import io.bulkhead.routing.LocalPlacement;
import java.util.ArrayList;
import java.util.List;

/** The domain as it would be after a cut, with all capacity free. It has its own router, so a worker can search it. */
final class InteriorCut {
    private record LocalFlow(long key, FlowSpec spec, int sourceSwitch, int destinationSwitch) {}

    private final InteriorRouter router;
    private final List<LocalFlow> localFlows = new ArrayList<>();

    InteriorCut(Interior interior, IngressTable flows, InteriorSelection cut) {
        router = new InteriorRouter(interior.graph);
        interior.updateRouter(router);
        cut.links.stream().forEach(link -> router.setLinkUsable(link, false));
        cut.switches.stream().forEach(switchNumber -> router.setSwitchUsable(switchNumber, false));
        for (IngressFlow flow : flows.getFlows()) {
            if (flow.destination != null && flow.paths.stream().anyMatch(path -> cut.isCrossedBy(path.getLeg()))) {
                localFlows.add(new LocalFlow(
                        flow.key, flow.getSpec(), flow.getIngressSwitch(), flow.destination.getSwitchNumber()));
            }
        }
    }

    void addConsequences(Footprint.Builder footprint) {
        footprint.setCosts(router.computeAdvertisement());
        for (LocalFlow flow : localFlows) {
            LocalPlacement placement =
                    router.placeLocalFlow(flow.spec(), flow.sourceSwitch(), flow.destinationSwitch(), List.of(), null);
            if (placement.legs().isEmpty()) {
                footprint.addStrandedFlows(flow.key());
            } else if (placement.refusal() != null) {
                footprint.addDegradedFlows(flow.key());
            }
        }
    }
}
