package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.model.DeliveryRules;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.EndpointRules;
import io.bulkhead.model.match.MatchConflicts;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.Selector;
import io.bulkhead.model.network.Network;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the checks of a put to the top group's stored requests. They may be from a backup that is older than the inventory,
 * or from a release that lacked a check. One that fails becomes {@linkplain Flow#isInvalid invalid}.
 */
final class RequestValidator {
    private final EngineContext context;
    private final Requests requests;
    private final FlowTable flows;
    private final EndpointRules rules;
    private final int hostMtu;

    RequestValidator(EngineContext context, Requests requests) {
        this.context = context;
        this.requests = requests;
        flows = context.parent.flows();
        rules = new EndpointRules(context.parent.topology()::findEndpoint);
        hostMtu = Network.getHostMtu(context.parent.topology().getInventory());
    }

    /** Has {@link #checkRequest} run for {@code flow} if it fails a check. All flows must have been restored. */
    void screenFlow(Flow flow) {
        if (isActive(flow) && (findEndpointError(flow) != null || findConflict(flow) != null)) {
            FlowTask.of(flow).needsRequestCheck = true;
            context.schedule.scheduleFlow(flow);
        }
        if (isActive(flow) && flow.getInherited() == null) {
            InvalidFieldException error = DeliveryRules.findError(flow.getSpec(), hostMtu);
            context.log.publishDeliveryRefusal(flow, error == null ? null : FlowRecords.createInvalidRefusal(error));
        }
    }

    /** Of two flows in conflict, the one that forwards stays, or else the earlier. Only their source can tell which that is. */
    void checkRequest(Flow flow) {
        InvalidFieldException error = isActive(flow) ? findEndpointError(flow) : null;
        if (error != null) {
            requests.invalidateRequest(flow, FlowRecords.createInvalidRefusal(error));
        }
        for (Flow other = findConflict(flow); other != null; other = findConflict(flow)) {
            if (!arePathsKnown(flow) || (!flow.getPaths().isEmpty() && !arePathsKnown(other))) {
                return;
            }
            boolean isKept = !flow.getPaths().isEmpty() && (other.getPaths().isEmpty() || flow.key < other.key);
            Flow invalid = isKept ? other : flow;
            requests.invalidateRequest(
                    invalid, FlowRecords.createInvalidRefusal(explainConflict(invalid, isKept ? flow : other)));
        }
        FlowTask.of(flow).needsRequestCheck = false;
    }

    private static boolean isActive(Flow flow) {
        return flow.isVisible() && !flow.isDeleteRequested() && !flow.isInvalid();
    }

    private static boolean arePathsKnown(Flow flow) {
        return !flow.isAwaitingIngress() && !StateRecovery.isUnsurveyed(flow) && !FlowTask.of(flow).isIngressUnread;
    }

    private @Nullable InvalidFieldException findEndpointError(Flow flow) {
        return rules.findError(flow.getSpec(), List.of(flow.getSpec().getDestination()));
    }

    /** Returns a receiver of the same stream on the same port, or a flow that takes the same frames from one port. */
    private @Nullable Flow findConflict(Flow flow) {
        if (!isActive(flow)) {
            return null;
        }
        String requestId = Receivers.getRequestId(flow.getSpec().getId());
        if (!flow.destination.getPortGroup().isEmpty()) {
            for (Flow other : flows.listByRequestId(requestId)) {
                if (other != flow
                        && isActive(other)
                        && findEndpointError(other) == null
                        && findReceiverError(flow, other) != null) {
                    return other;
                }
            }
        }
        // Only these selectors depend on the inventory, and only on a shared port can two sources have one.
        return flow.getSpec().hasEthernet() && !flow.source.getPortGroup().isEmpty()
                ? flows.findOverlap(
                        getStreamSelector(flow),
                        other ->
                                !Receivers.getRequestId(other.getSpec().getId()).equals(requestId)
                                        && findEndpointError(other) == null)
                : null;
    }

    private @Nullable InvalidFieldException findReceiverError(Flow flow, Flow other) {
        return rules.findError(
                flow.getSpec(),
                List.of(other.getSpec().getDestination(), flow.getSpec().getDestination()));
    }

    private InvalidFieldException explainConflict(Flow flow, Flow other) {
        FlowSpec otherRequest = Receivers.toRequest(other.getSpec());
        InvalidFieldException error = otherRequest
                        .getId()
                        .equals(Receivers.getRequestId(flow.getSpec().getId()))
                ? findReceiverError(flow, other)
                : null;
        return error != null
                ? error
                : MatchConflicts.createError(flow.getSpec(), getStreamSelector(flow), otherRequest, "");
    }

    private static Selector getStreamSelector(Flow flow) {
        return Selector.listSelectors(flow.getSpec(), MatchRules.getPortGroup(flow.source))
                .get(0);
    }
}
