package io.bulkhead.model.match;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FieldErrors;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.Receivers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks requests against the endpoints of one inventory: a put, and each stored request whenever the inventory may have changed. */
public final class EndpointRules {
    private final Function<String, @Nullable EndpointEntry> endpointsById;

    public EndpointRules(Function<String, @Nullable EndpointEntry> endpointsById) {
        this.endpointsById = endpointsById;
    }

    public void checkRequest(FlowSpec request, FieldErrors errors) {
        checkReceivers(request, Receivers.listDestinations(request), errors);
    }

    /** Returns the error that a request has with only the receivers {@code destinationIds}, or null. */
    public @Nullable InvalidFieldException findError(FlowSpec request, List<String> destinationIds) {
        FieldErrors errors = new FieldErrors();
        checkReceivers(request, destinationIds, errors);
        try {
            errors.throwIfAny();
            return null;
        } catch (InvalidFieldException e) {
            return e;
        }
    }

    private void checkReceivers(FlowSpec request, List<String> destinationIds, FieldErrors errors) {
        EndpointEntry source = endpointsById.apply(request.getSource());
        if (source == null) {
            errors.addError("source", request.getSource(), "is not a known endpoint");
        }
        Map<String, String> idsByGroup = new HashMap<>();
        for (String id : destinationIds) {
            EndpointEntry destination = endpointsById.apply(id);
            if (destination == null) {
                errors.addError(Receivers.getFieldName(request), id, "is not a known endpoint");
            } else if (source != null && errors.isEmpty()) {
                MatchRules.checkEndpoints(request, source, destination, errors);
                // A stream arrives byte for byte, and multicast with the VLAN of its receiver.
                String group = request.hasEthernet() ? destination.getPortGroup() : destination.getVlanGroup();
                String otherId = group.isEmpty() ? null : idsByGroup.putIfAbsent(group, id);
                if (otherId != null) {
                    errors.addError(
                            "destinations",
                            id,
                            (request.hasEthernet() ? "is on the port of " : "is on the port and in the VLAN of ")
                                    + otherId + ", which would get each frame twice; name only one of them");
                }
            }
        }
    }
}
