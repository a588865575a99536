package io.bulkhead.controller.parent.recovery;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.PrefixMap;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.match.Selector;
import io.bulkhead.model.network.Addresses;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.ListOrphans;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.protocol.OrphanPage;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import io.bulkhead.replication.StoreContents;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link Orphans} as operators see and name them. A discard stays in the log until its switch no longer has the entry. */
public final class OrphanTable {
    private static final int MAX_PAGE_SIZE = 1_000;

    /** A match with its prefixes is too long for an ID. */
    private static final int HASH_DIGIT_COUNT = 16;

    private final ParentContext context;
    private final Supplier<Map<Long, String>> endpointIdsByTag;

    /** By the text of the match. */
    private final NavigableMap<String, Orphan> orphans = new TreeMap<>();

    private final Map<Integer, Integer> countsByChild = new HashMap<>();
    private final PrefixMap<String> endpointIdsByIp = new PrefixMap<>();

    OrphanTable(ParentContext context) {
        this.context = context;
        endpointIdsByTag = Suppliers.memoize(() -> context.topology().getInventory().getEndpointsList().stream()
                .map(EndpointEntry::getId)
                .collect(Collectors.toMap(Receivers::computeTag, id -> id, (first, second) -> first)));
        context.topology()
                .getInventory()
                .getEndpointsList()
                .forEach(endpoint -> Prefixes.listPrefixes(endpoint)
                        .forEach(prefix -> endpointIdsByIp.putPrefix(prefix, endpoint.getId())));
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
                && ((orphan.getRevision() != 0 && orphan.getRevision() == LaterEntries.getRevision(entry))
                        || entry.getPathsList().stream()
                                .anyMatch(path -> orphan.getVersionsList().contains(path.getVersion())));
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
                    .setStoredFlowId(
                            stored == null
                                    ? ""
                                    : Receivers.getRequestId(stored.getSpec().getId())));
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
        EntryMatch match = new EntryMatch(orphan);
        return findStoredFlow(match, match::equals);
    }

    /** Returns a flow that overlaps {@code match}, has a direction that {@code isAccepted}, and is not being deleted. */
    @Nullable
    Flow findStoredFlow(EntryMatch match, Predicate<EntryMatch> isAccepted) {
        EndpointEntry source = context.topology().getEndpoint(match.source());
        FlowSpec spec = PacketMatches.toSpec(match.resolvePackets(source))
                .setSource(source.getId())
                .setDestination(getDestination(match))
                .build();
        return context.flows()
                .findOverlap(
                        Selector.listSelectors(spec, MatchRules.getPortGroup(source))
                                .get(0),
                        flow -> flow.getDirections().stream()
                                .map(EntryMatch::new)
                                .anyMatch(isAccepted));
    }

    /** Returns the ID of the endpoint that the packets are addressed to, or an empty string. */
    private String getDestination(EntryMatch match) {
        PacketMatch packets = match.resolvePackets(context.topology().getEndpoint(match.source()));
        if (packets.getReceiver() != 0) {
            return endpointIdsByTag.get().getOrDefault(packets.getReceiver(), "");
        }
        return packets.hasEthernet()
                ? ""
                : Objects.requireNonNullElse(
                        endpointIdsByIp.findOwner(packets.getDestinations(0).getAddress()), "");
    }

    private Orphan createOrphan(SurveyedFlow entry) {
        Ingress request = entry.getRequest();
        List<Long> versions =
                entry.getPathsList().stream().map(SurveyedPath::getVersion).toList();
        Orphan.Builder orphan = Orphan.newBuilder()
                .setId(formatId(entry))
                .setSource(request.getSpec().getSource())
                .setDestinationIp(request.getDestinationIp())
                .setDestination(getDestination(new EntryMatch(request)))
                .setProtocolValue(request.getSpec().getProtocolValue())
                .setPort(request.getSpec().getPort())
                .setReverse(request.getReverse())
                .addAllVersions(versions)
                .setRevision(LaterEntries.getRevision(entry))
                .setBandwidthKbps(getBandwidthKbps(entry));
        if (request.hasMatch()) {
            orphan.setMatch(request.getMatch());
        }
        FlowSpec spec = findSpec(request, LaterEntries.getSpec(entry));
        return (spec == null ? orphan : orphan.setSpec(spec)).build();
    }

    /** Returns the request that the child claims, if a put of it would name the entry's match. */
    private @Nullable FlowSpec findSpec(Ingress request, FlowSpec claimed) {
        EndpointEntry destination = context.topology().findEndpoint(claimed.getDestination());
        if (request.getReverse()
                || destination == null
                || !claimed.getSource().equals(request.getSpec().getSource())) {
            return null;
        }
        try {
            FlowSpec spec = FlowSpecs.validate(Receivers.toRequest(claimed));
            return EntryMatch.fromSpec(claimed, context.topology()).equals(new EntryMatch(request))
                            && Receivers.listDestinations(spec).contains(destination.getId())
                    ? spec
                    : null;
        } catch (InvalidFieldException e) {
            // A domain that has adopted the entry from its switch knows only the match.
            return null;
        }
    }

    static int getBandwidthKbps(SurveyedFlow entry) {
        return entry.getPathsCount() > 0
                ? entry.getPaths(0).getBandwidthKbps()
                : entry.getRequest().getSpec().getBandwidthKbps();
    }

    static String formatId(SurveyedFlow entry) {
        long maxVersion = entry.getPathsList().stream()
                .mapToLong(SurveyedPath::getVersion)
                .max()
                .orElse(entry.getRequest().getRevision());
        return formatMatch(new EntryMatch(entry.getRequest())) + ":" + Long.toUnsignedString(maxVersion, 36);
    }

    private static String formatMatch(EntryMatch match) {
        PacketMatch packets = match.packets();
        if (packets != null) {
            return String.join(
                    ":",
                    match.source(),
                    PacketMatches.formatService(PacketMatches.toSpec(packets).build())
                            .replace('/', ':'),
                    Hashing.sha256().hashBytes(packets.toByteArray()).toString().substring(0, HASH_DIGIT_COUNT));
        }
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
