package io.bulkhead.controller.parent.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.ListOrphans;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.protocol.OrphanPage;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import io.bulkhead.replication.StoreContents;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link Orphans} as operators see and name them. A discard stays in the log until its switch no longer has the entry. */
public final class OrphanTable {
    private static final int MAX_PAGE_SIZE = 1_000;

    private final ParentContext context;

    /** By the text of the match. */
    private final NavigableMap<String, Orphan> orphans = new TreeMap<>();

    private final Map<Integer, Integer> countsByChild = new HashMap<>();
    private final Map<Integer, String> endpointIdsByIp = new HashMap<>();

    OrphanTable(ParentContext context) {
        this.context = context;
        context.topology()
                .getInventory()
                .getEndpointsList()
                .forEach(endpoint -> endpointIdsByIp.put(endpoint.getIp(), endpoint.getId()));
    }

    public void restoreDiscards(StoreContents store) {
        for (ByteString value : store.getTable(LogBatch.DISCARD_TABLE).values()) {
            Orphan orphan = LogBatch.parseValue(Orphan.parser(), value);
            if (context.topology().findEndpoint(orphan.getSource()) != null) {
                addOrphan(orphan);
            }
        }
    }

    /** {@code mayHaveEntry} accepts a discard whose entry may still exist, although it is not among {@code entries}. */
    void replaceOrphans(Child child, List<SurveyedFlow> entries, Predicate<Orphan> mayHaveEntry) {
        Set<String> matches = entries.stream()
                .map(entry -> formatMatch(new EntryMatch(entry.getRequest())))
                .collect(Collectors.toSet());
        List.copyOf(Maps.filterEntries(
                                orphans,
                                listed -> getChildNumber(listed.getValue()) == child.number
                                        && !matches.contains(listed.getKey())
                                        && !(listed.getValue().getIsDiscarded()
                                                && mayHaveEntry.test(listed.getValue())))
                        .keySet())
                .forEach(this::removeOrphan);
        entries.forEach(this::putOrphan);
    }

    void putOrphan(SurveyedFlow entry) {
        if (!isDiscarded(entry)) {
            removeOrphan(entry);
            addOrphan(createOrphan(entry));
        }
    }

    private void addOrphan(Orphan orphan) {
        orphans.put(formatMatch(new EntryMatch(orphan)), orphan);
        countsByChild.merge(getChildNumber(orphan), 1, Integer::sum);
    }

    void removeOrphan(SurveyedFlow entry) {
        removeOrphan(formatMatch(new EntryMatch(entry.getRequest())));
    }

    private void removeOrphan(String match) {
        Orphan removed = orphans.remove(match);
        if (removed == null) {
            return;
        }
        countsByChild.merge(getChildNumber(removed), -1, Integer::sum);
        if (removed.getIsDiscarded()) {
            context.batch().delete(LogBatch.DISCARD_TABLE, computeKey(match));
        }
    }

    private int getChildNumber(Orphan orphan) {
        return context.topology().getEndpoint(orphan.getSource()).getDomain();
    }

    public int getOrphanCount() {
        return orphans.size();
    }

    public int countOrphans(Child child) {
        return countsByChild.getOrDefault(child.number, 0);
    }

    boolean isDiscarded(SurveyedFlow entry) {
        Orphan orphan = orphans.isEmpty() ? null : orphans.get(formatMatch(new EntryMatch(entry.getRequest())));
        return orphan != null
                && orphan.getIsDiscarded()
                && entry.getPathsList().stream()
                        .anyMatch(path -> orphan.getVersionsList().contains(path.getVersion()));
    }

    /** Returns null if no orphan has {@code id}. */
    @Nullable
    Orphan markDiscarded(String id) {
        String match = id.substring(0, Math.max(0, id.lastIndexOf(':')));
        Orphan orphan = orphans.get(match);
        if (orphan == null || !orphan.getId().equals(id)) {
            return null;
        }
        Orphan discarded = orphan.toBuilder().setIsDiscarded(true).build();
        orphans.put(match, discarded);
        context.batch().put(LogBatch.DISCARD_TABLE, computeKey(match), discarded);
        return discarded;
    }

    public OrphanPage.Builder listOrphans(ListOrphans request) {
        int limit = Math.max(1, Math.min(request.getLimit(), MAX_PAGE_SIZE));
        OrphanPage.Builder page = OrphanPage.newBuilder();
        for (Orphan orphan :
                Iterables.limit(orphans.tailMap(request.getCursor(), false).values(), limit)) {
            Flow stored = findStoredFlow(orphan);
            page.addOrphans(orphan.toBuilder()
                    .setStoredFlowId(stored == null ? "" : stored.getSpec().getId()));
        }
        if (page.getOrphansCount() == limit) {
            String lastMatch = formatMatch(new EntryMatch(page.getOrphans(limit - 1)));
            page.setNextCursor(orphans.higherKey(lastMatch) == null ? "" : lastMatch);
        }
        return page;
    }

    /** Returns the flow that has the match of {@code orphan}, and is not being deleted. */
    @Nullable
    Flow findStoredFlow(Orphan orphan) {
        String destination = endpointIdsByIp.get(orphan.getDestinationIp());
        if (destination == null) {
            return null;
        }
        Flow flow = context.flows()
                .findByMatch(new FlowTable.Match(
                        context.topology().getEndpoint(orphan.getSource()).getNumber(),
                        context.topology().getEndpoint(destination).getNumber(),
                        orphan.getProtocol(),
                        orphan.getPort()));
        return flow != null
                        && flow.getDirections().stream().map(EntryMatch::new).anyMatch(new EntryMatch(orphan)::equals)
                ? flow
                : null;
    }

    private Orphan createOrphan(SurveyedFlow entry) {
        Ingress request = entry.getRequest();
        List<Long> versions =
                entry.getPathsList().stream().map(SurveyedPath::getVersion).toList();
        Orphan.Builder orphan = Orphan.newBuilder()
                .setId(formatMatch(new EntryMatch(request)) + ":"
                        + Long.toUnsignedString(Collections.max(versions), 36))
                .setSource(request.getSpec().getSource())
                .setDestinationIp(request.getDestinationIp())
                .setDestination(endpointIdsByIp.getOrDefault(request.getDestinationIp(), ""))
                .setProtocolValue(request.getSpec().getProtocolValue())
                .setPort(request.getSpec().getPort())
                .setReverse(request.getReverse())
                .addAllVersions(versions)
                .setBandwidthKbps(entry.getPaths(0).getBandwidthKbps());
        FlowSpec spec = findSpec(request);
        return (spec == null ? orphan : orphan.setSpec(spec)).build();
    }

    /** Returns the request that the child claims, if a put of it would name the entry's match. */
    private @Nullable FlowSpec findSpec(Ingress request) {
        if (request.getReverse()
                || !request.getSpec().getDestination().equals(endpointIdsByIp.get(request.getDestinationIp()))) {
            return null;
        }
        try {
            return FlowSpecs.validate(request.getSpec());
        } catch (InvalidFieldException e) {
            // A domain that has adopted the entry from its switch knows only the match.
            return null;
        }
    }

    private static String formatMatch(EntryMatch match) {
        return String.join(
                ":",
                match.source(),
                Addresses.formatIp(match.destinationIp()),
                EnumNames.formatName(Objects.requireNonNull(IpProtocol.forNumber(match.protocol()))),
                (match.isReverse() ? "from-" : "") + match.port());
    }

    private static long computeKey(String match) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(match).asLong();
    }
}
