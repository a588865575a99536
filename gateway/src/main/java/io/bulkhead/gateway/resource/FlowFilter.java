package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;
import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.InventoryIndex;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.RouteRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** The query parameters that select flows. */
final class FlowFilter {
    private final ApiRequest request;
    private final InventoryIndex inventory;
    private final Function<FlowRecord, List<PathRecord>> pathSelector;
    private Predicate<FlowRecord> predicate = flow -> true;

    private FlowFilter(
            ApiRequest request, InventoryIndex inventory, Function<FlowRecord, List<PathRecord>> pathSelector) {
        this.pathSelector = pathSelector;
        this.request = request;
        this.inventory = inventory;
    }

    /** Returns whether {@code request} has a parameter that selects flows. */
    static boolean hasFilter(ApiRequest request) {
        return request.getParameterNames().stream().anyMatch(name -> !name.equals("from") && !name.equals("to"));
    }

    static Predicate<FlowRecord> parseFilter(ApiRequest request, InventoryIndex inventory, LostPaths lostPaths) {
        String paths = Objects.requireNonNullElse(request.findParameter("paths"), "present");
        Function<FlowRecord, List<PathRecord>> listLostPaths =
                flow -> lostPaths.listLostPaths(flow.getSpec().getId());
        FlowFilter filter = new FlowFilter(
                request,
                inventory,
                switch (paths) {
                    case "present" -> LostPaths::listPaths;
                    case "lost" -> listLostPaths;
                    default -> throw new InvalidFieldException("paths", paths, "must be present or lost");
                });
        if (!request.getFlagParameter("include_deleted") && request.findParameter("state") == null) {
            filter.predicate = flow -> flow.getState() != FlowState.DELETED;
        }
        if (paths.equals("lost")) {
            filter.predicate =
                    filter.predicate.and(flow -> !listLostPaths.apply(flow).isEmpty());
        }
        filter.addCondition("state", text -> {
            FlowState state = EnumNames.parseName(FlowState.class, "state", text);
            return flow -> flow.getState() == state;
        });
        filter.addCondition("reason", text -> {
            RefusalReason reason = EnumNames.parseName(RefusalReason.class, "reason", text);
            return flow -> FlowView.findReason(flow) == reason;
        });
        filter.addCondition("health", text -> {
            FlowHealth.Level level = EnumNames.parseName(FlowHealth.Level.class, "health", text);
            return flow -> FlowHealths.computeHealth(flow).getLevel() == level;
        });
        filter.addCondition("priority", text -> {
            long priority = ApiRequest.parseLong("priority", text, 0, FlowSpecs.MAX_PRIORITY);
            return flow -> flow.getSpec().getPriority() == priority;
        });
        filter.addCondition("srlg", filter::createSrlgCondition);
        filter.addCondition("source", id -> flow -> flow.getSpec().getSource().equals(id));
        filter.addCondition(
                "destination",
                id -> flow -> Receivers.listDestinations(flow.getSpec()).contains(id));
        filter.addCondition("search", FlowFilter::createSearchCondition);
        filter.addCondition("domain", filter::createDomainCondition);
        filter.addCondition("link", filter::createLinkCondition);
        return filter.predicate;
    }

    private void addCondition(String parameter, Function<String, Predicate<FlowRecord>> parser) {
        String text = request.findParameter(parameter);
        if (text != null) {
            predicate = predicate.and(parser.apply(text));
        }
    }

    private static Predicate<FlowRecord> createSearchCondition(String text) {
        String term = text.toLowerCase(Locale.ROOT);
        Predicate<String> containsTerm = id -> id.toLowerCase(Locale.ROOT).contains(term);
        return flow -> {
            FlowSpec spec = flow.getSpec();
            return containsTerm.test(spec.getId())
                    || containsTerm.test(spec.getDescription())
                    || containsTerm.test(spec.getSource())
                    || Receivers.listDestinations(spec).stream().anyMatch(containsTerm);
        };
    }

    private Predicate<FlowRecord> createDomainCondition(String id) {
        String regionId = inventory.findRegionId(id);
        if (regionId != null) {
            throw new InvalidFieldException(
                    "domain", id, "is inside " + regionId + "; paths list only regions, so filter by that");
        }
        if (inventory.getInventory().getDomainsList().stream()
                .noneMatch(domain -> domain.getId().equals(id))) {
            throw new InvalidFieldException("domain", id, "no such domain");
        }
        BitSet links =
                selectLinks(link -> inventory.getDomainId(link.getDomainA()).equals(id)
                        || inventory.getDomainId(link.getDomainB()).equals(id));
        return flow -> usesAnyLink(flow, links)
                || inventory.getEndpointDomainId(flow.getSpec().getSource()).equals(id)
                || Receivers.listDestinations(flow.getSpec()).stream()
                        .map(inventory::getEndpointDomainId)
                        .anyMatch(id::equals);
    }

    private Predicate<FlowRecord> createLinkCondition(String id) {
        BitSet links = selectLinks(link -> link.getId().equals(id));
        if (links.isEmpty()) {
            throw new InvalidFieldException("link", id, "no such boundary link");
        }
        return flow -> usesAnyLink(flow, links);
    }

    private Predicate<FlowRecord> createSrlgCondition(String id) {
        int number = inventory.getInventory().getSharedSrlgsList().stream()
                .filter(srlg -> srlg.getId().equals(id))
                .findAny()
                .orElseThrow(() -> new InvalidFieldException("srlg", id, "no such shared SRLG"))
                .getNumber();
        return flow -> pathSelector.apply(flow).stream()
                .anyMatch(path -> path.getSharedSrlgsList().contains(number));
    }

    private BitSet selectLinks(Predicate<BoundaryLink> selector) {
        BitSet numbers = new BitSet();
        inventory.getInventory().getBoundaryLinksList().stream()
                .filter(selector)
                .forEach(link -> numbers.set(link.getNumber()));
        return numbers;
    }

    private boolean usesAnyLink(FlowRecord flow, BitSet numbers) {
        for (PathRecord path : pathSelector.apply(flow)) {
            RouteRecord route = path.getRoute();
            for (int index = 0; index < route.getLinksCount(); index++) {
                if (numbers.get(route.getLinks(index) / 2)) {
                    return true;
                }
            }
        }
        return false;
    }
}
