package io.bulkhead.controller.parent;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowOverlay;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.EndpointRules;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.replication.StoreContents;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Applies the checks of a put to the stored requests, for an inventory that the top group is asked to take. */
public final class StoredRequests {
    private StoredRequests() {}

    /**
     * Returns an error for each request that {@code next} would make invalid. Of the changes that {@link ParentUsage} admits,
     * only that of an endpoint's port can, and it affects only streams.
     */
    public static List<String> listErrors(
            ParentInventory present, ParentInventory next, Supplier<StoreContents> store) {
        Map<String, EndpointEntry> endpoints =
                next.getEndpointsList().stream().collect(Collectors.toMap(EndpointEntry::getId, endpoint -> endpoint));
        if (present.getEndpointsList().stream()
                .allMatch(endpoint -> endpoint.getPortGroup()
                        .equals(endpoints
                                .getOrDefault(endpoint.getId(), endpoint)
                                .getPortGroup()))) {
            return List.of();
        }
        ListMultimap<String, FlowSpec> flowsByRequestId =
                MultimapBuilder.treeKeys().arrayListValues(1).build();
        for (FlowRecord record : FlowRecords.readRecords(store.get())) {
            if (!record.getDeleteRequested() && !record.getIsInvalid() && !record.hasInheritance()) {
                flowsByRequestId.put(Receivers.getRequestId(record.getSpec().getId()), record.getSpec());
            }
        }
        EndpointRules rules = new EndpointRules(endpoints::get);
        FlowOverlay earlierRequests = new FlowOverlay(new FlowOverlay.Base() {
            @Override
            public String getPortGroup(String endpoint) {
                return MatchRules.getPortGroup(Objects.requireNonNull(endpoints.get(endpoint)));
            }
        });
        List<String> errors = new ArrayList<>();
        for (String id : flowsByRequestId.keySet()) {
            List<FlowSpec> flows = flowsByRequestId.get(id);
            FlowSpec request = Receivers.toRequest(flows.get(0));
            InvalidFieldException error = rules.findError(
                    request, flows.stream().map(FlowSpec::getDestination).toList());
            if (error == null && request.hasEthernet()) {
                error = earlierRequests.findMatchConflict(request);
                earlierRequests.putFlow(request);
            }
            if (error != null) {
                errors.add("flow " + id + ": " + error.getMessage());
            }
        }
        return errors;
    }
}
