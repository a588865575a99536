package io.bulkhead.controller.parent.recovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.match.MatchIndex;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.Selector;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.SurveyedFlow;
import io.bulkhead.protocol.SurveyedPath;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The surveyed ingress entries for which the top group's log has no request, or only an earlier one. Each stays until an
 * operator puts its match or discards it. One that is known only from its switch also ends with its last path.
 * An entry that has only {@link RemovedPaths} is no orphan.
 */
public final class Orphans {
    private static final int MAX_PATH_COUNT = 2;

    /** What one child has. */
    private static final class Source {
        /** By the child's key. One that is no orphan stays only while its switch is unread, or beside an orphan with its match. */
        final Map<Long, SurveyedFlow> entries = new LinkedHashMap<>();

        /** The keys of the orphans. */
        final Map<EntryMatch, Long> keysByMatch = new HashMap<>();

        /** Those of {@link #keysByMatch}, and the ones that have left it since the survey. */
        final MatchIndex<EntryMatch> matches = new MatchIndex<>();

        final Multimap<Integer, Long> keysByLabel = ArrayListMultimap.create();

        boolean isOrphan(SurveyedFlow entry) {
            Long key = keysByMatch.get(new EntryMatch(entry.getRequest()));
            return key != null && key == entry.getRequest().getFlowKey();
        }

        @Nullable
        SurveyedFlow findOrphan(EntryMatch match) {
            return entries.get(keysByMatch.get(match));
        }
    }

    public final OrphanTable table;

    private final ParentContext context;
    private final RemovedPaths removedPaths;
    private final Map<Child, Source> sources = new HashMap<>();

    public Orphans(ParentContext context, RemovedPaths removedPaths) {
        this.removedPaths = removedPaths;
        this.context = context;
        table = new OrphanTable(context);
    }

    private Source getSource(Child child) {
        return sources.computeIfAbsent(child, unused -> new Source());
    }

    /** Returns the entries that no synchronization may remove, by the child's key. */
    public Map<Long, SurveyedFlow> getEntries(Child child) {
        return getSource(child).entries;
    }

    /** Takes the flows of a new survey that no logged flow owns, and the logged flows whose adoption has to wait. */
    public void replaceEntries(
            Child child, Collection<SurveyedFlow> unknownFlows, Set<Flow> deferredFlows, ChildSurveys surveys) {
        Source source = new Source();
        sources.put(child, source);
        Set<Long> unconfirmedKeys = surveys.findUnconfirmedKeys(child.number);
        for (SurveyedFlow entry : unknownFlows) {
            long key = entry.getRequest().getFlowKey();
            EntryMatch match = new EntryMatch(entry.getRequest());
            if (canBeOrphan(entry, unconfirmedKeys)
                    && !removedPaths.coversEntry(entry)
                    && source.entries.putIfAbsent(key, entry) == null) {
                if (source.keysByMatch.putIfAbsent(match, key) == null) {
                    source.matches.addOwner(listSelectors(match), match);
                }
                entry.getPathsList().forEach(path -> source.keysByLabel.put(path.getRouteLabel(), key));
            }
        }
        for (SurveyedFlow entry : unknownFlows) {
            EndpointEntry endpoint =
                    context.topology().getEndpoint(entry.getRequest().getSpec().getSource());
            if (surveys.isEndpointUnread(endpoint)
                    || source.keysByMatch.containsKey(new EntryMatch(entry.getRequest()))) {
                source.entries.putIfAbsent(entry.getRequest().getFlowKey(), entry);
            }
        }
        Set<EntryMatch> deferredMatches =
                deferredFlows.stream().map(EntryMatch::new).collect(Collectors.toSet());
        table.replaceOrphans(
                child,
                source.keysByMatch.values().stream()
                        .map(key -> Objects.requireNonNull(source.entries.get(key)))
                        .toList(),
                // A domain omits an entry as soon as it has the removal, although an unread switch may still have it.
                orphan -> surveys.isEndpointUnread(context.topology().getEndpoint(orphan.getSource()))
                        || deferredMatches.contains(new EntryMatch(orphan)));
    }

    /**
     * Returns whether {@code entry} forwards, or is a request that an intact child holds without a path. An unconfirmed one may be
     * deleted, or be from the child's old log.
     */
    public static boolean canBeOrphan(SurveyedFlow entry, Set<Long> unconfirmedKeys) {
        Ingress request = entry.getRequest();
        return entry.getPathsCount() > 0
                || (request.getRevision() != 0 && !unconfirmedKeys.contains(request.getFlowKey()));
    }

    /** Returns whether a put of {@code request} would take an orphan over. */
    public boolean hasMatch(FlowSpec request) {
        Source source = sources.get(context.children()
                .getChild(context.topology().getEndpoint(request.getSource()).getDomain()));
        return source != null
                && !source.keysByMatch.isEmpty()
                && Receivers.listFlows(request).stream()
                        .anyMatch(
                                flow -> source.keysByMatch.containsKey(EntryMatch.fromSpec(flow, context.topology())));
    }

    public boolean hasMatch(Flow direction) {
        return getSource(context.children().getSource(direction)).keysByMatch.containsKey(new EntryMatch(direction));
    }

    /**
     * Returns whether {@code direction} must not be installed, because an orphan with another match takes some of its packets, or is
     * a receiver of a later request for its stream, whose meter it would change.
     */
    public boolean overlapsFlow(Flow direction) {
        Source source = getSource(context.children().getSource(direction));
        if (source.keysByMatch.isEmpty() || direction.isDeleteRequested()) {
            return false;
        }
        EntryMatch match = new EntryMatch(direction);
        return source.matches.hasOwner(listSelectors(match), other -> {
            SurveyedFlow entry = source.findOrphan(other);
            return entry != null
                    && !match.canCoexist(other)
                    && (!match.sharesEntry(other) || supersedesFlow(entry, direction));
        });
    }

    /** A put names all receivers of its stream. One that it omits would go on receiving, and keep the shared meter at its own rate. */
    public void discardOmittedReceivers(Child child) {
        Source source = getSource(child);
        for (SurveyedFlow entry : source.entries.values()) {
            EntryMatch match = new EntryMatch(entry.getRequest());
            if (match.hasReceiver() && source.isOrphan(entry) && !table.isDiscarded(entry)) {
                Flow sibling = table.findStoredFlow(match, match::sharesEntry);
                if (sibling != null
                        && LaterEntries.isEarlier(entry, sibling, context.counters())
                        && table.findStoredFlow(match, match::equals) == null) {
                    discardOrphan(OrphanTable.formatId(entry));
                }
            }
        }
    }

    private List<Selector> listSelectors(EntryMatch match) {
        EndpointEntry endpoint = context.topology().getEndpoint(match.source());
        return Selector.listSelectors(match.resolvePackets(endpoint), MatchRules.getPortGroup(endpoint));
    }

    /** Returns whether {@code entry} is later than the request of {@code direction}, and no operator has discarded it. */
    public boolean supersedesFlow(SurveyedFlow entry, Flow direction) {
        return LaterEntries.isLater(entry, direction, context.counters()) && !table.isDiscarded(entry);
    }

    /** Returns whether a command about {@code direction} would change an orphan that it does not name, or it has been refused for overlapping one. */
    public boolean blocksFlow(Flow direction) {
        Source source = getSource(context.children().getSource(direction));
        SurveyedFlow entry = source.findOrphan(new EntryMatch(direction));
        return (entry != null && !direction.isDeleteRequested() && supersedesFlow(entry, direction))
                || hasForeignKey(direction)
                || (direction.owner.getRefusal() != null
                        && direction.owner.getRefusal().getReason() == RefusalReason.ORPHAN
                        && overlapsFlow(direction));
    }

    /** Returns whether an orphan has the key of {@code direction}, which a log that did not know of its loss yet has issued again. */
    public boolean hasForeignKey(Flow direction) {
        SurveyedFlow keyed = getEntries(context.children().getSource(direction)).get(direction.key);
        return keyed != null && !new EntryMatch(keyed.getRequest()).equals(new EntryMatch(direction));
    }

    /** Returns false if no orphan has {@code id}. */
    public boolean discardOrphan(String id) {
        Orphan orphan = table.markDiscarded(id);
        if (orphan == null) {
            return false;
        }
        EndpointEntry endpoint = context.topology().findEndpoint(orphan.getSource());
        Child child =
                context.children().getChild(Objects.requireNonNull(endpoint).getDomain());
        SurveyedFlow entry = getSource(child).findOrphan(new EntryMatch(orphan));
        // A stored flow takes the entry over instead, make-before-break.
        if (entry != null && table.isDiscarded(entry) && table.findStoredFlow(orphan) == null) {
            sendRemoval(child, entry);
        }
        return true;
    }

    /** Must follow the start of each session. */
    public void repeatRemovals(Child child) {
        getEntries(child).values().stream().filter(table::isDiscarded).forEach(entry -> sendRemoval(child, entry));
    }

    private void sendRemoval(Child child, SurveyedFlow entry) {
        Session session = child.getSession();
        if (session != null) {
            context.batch()
                    .runAfterCommit(() -> session.getOutbox()
                            .addRemovedFlows(entry.getRequest().getFlowKey()));
        }
    }

    /** Follows the paths that the orphans of {@code child} lose, and returns whether one has changed. */
    public boolean handleReport(Child child, Report report) {
        Source source = getSource(child);
        if (source.entries.isEmpty()) {
            return false;
        }
        boolean isChanged = false;
        for (long key : report.getRemovedFlowsList()) {
            isChanged |= removeEntry(source, key);
        }
        for (IngressStatus status : report.getIngressesList()) {
            SurveyedFlow entry = source.entries.get(status.getFlowKey());
            if (entry != null && (entry.getPathsCount() > 0 || source.isOrphan(entry)) && !status.getUnconfirmed()) {
                isChanged |= setPaths(child, entry, listPaths(entry, status));
            }
        }
        // A child sends no status for the paths that the failure of a route takes.
        for (int label : report.getFailedRoutesList()) {
            for (long key : source.keysByLabel.removeAll(label)) {
                SurveyedFlow entry = source.entries.get(key);
                if (entry != null) {
                    isChanged |= setPaths(
                            child,
                            entry,
                            entry.getPathsList().stream()
                                    .filter(path -> path.getRouteLabel() != label)
                                    .toList());
                }
            }
        }
        return isChanged;
    }

    /** A version that the survey lacks is one that the child has placed, inside itself. */
    private static List<SurveyedPath> listPaths(SurveyedFlow entry, IngressStatus status) {
        return status.getPathsList().stream()
                .limit(MAX_PATH_COUNT)
                .map(LivePath::getVersion)
                .map(version -> Iterables.find(
                        entry.getPathsList(),
                        path -> path.getVersion() == version,
                        SurveyedPath.newBuilder()
                                .setVersion(version)
                                .setBandwidthKbps(OrphanTable.getBandwidthKbps(entry))
                                .build()))
                .toList();
    }

    private boolean setPaths(Child child, SurveyedFlow entry, List<SurveyedPath> paths) {
        if (paths.equals(entry.getPathsList())) {
            return false;
        }
        Source source = getSource(child);
        long key = entry.getRequest().getFlowKey();
        if (paths.isEmpty() && entry.getRequest().getRevision() == 0) {
            // A new survey gives the entry to a stored flow.
            if (!child.ingressFlows.contains(context.flows().findByKey(key))) {
                sendRemoval(child, entry);
            }
            return removeEntry(source, key);
        }
        SurveyedFlow changed = entry.toBuilder().clearPaths().addAllPaths(paths).build();
        source.entries.put(key, changed);
        table.putOrphan(changed);
        return true;
    }

    private boolean removeEntry(Source source, long key) {
        SurveyedFlow entry = source.entries.remove(key);
        if (entry != null && source.keysByMatch.remove(new EntryMatch(entry.getRequest()), key)) {
            table.removeOrphan(entry);
        }
        return entry != null;
    }

    /** Returns whether {@code child} still has an entry that only a new survey can remove. */
    public boolean hasIdleEntry(Child child, ChildSurveys surveys) {
        Source source = getSource(child);
        return source.entries.values().stream()
                .map(SurveyedFlow::getRequest)
                .anyMatch(request -> !source.keysByMatch.containsKey(new EntryMatch(request))
                        && !surveys.isEndpointUnread(
                                context.topology().getEndpoint(request.getSpec().getSource())));
    }
}
