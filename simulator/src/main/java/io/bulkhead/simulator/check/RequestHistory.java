package io.bulkhead.simulator.check;

import static io.bulkhead.simulator.check.Violation.Invariant.DURABILITY;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.network.FlowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All that the operator has requested for one flow ID, and what it has been told. */
final class RequestHistory {
    private static final class Request {
        /** Null for a delete. */
        final @Nullable FlowSpec spec;

        /** 0 until it is acknowledged. */
        long revision;

        Request(@Nullable FlowSpec spec) {
            this.spec = spec;
        }
    }

    final String flowId;

    private final List<Request> requests = new ArrayList<>();
    private int acknowledgedCount;
    private final Set<Long> regularVersions = new HashSet<>();
    private long publishedRevision;
    private long installedRevision;

    RequestHistory(String flowId) {
        this.flowId = flowId;
    }

    void addRequest(@Nullable FlowSpec spec) {
        requests.add(new Request(spec));
    }

    void addAcknowledgement(Outcome outcome) {
        long previousRevision = acknowledgedCount == 0 ? 0 : requests.get(acknowledgedCount - 1).revision;
        if (outcome.getCode() != Outcome.Code.ACCEPTED || outcome.getRevision() < previousRevision) {
            throw new Violation(
                    DURABILITY,
                    "flow %s got %s with revision %d after revision %d"
                            .formatted(flowId, outcome.getCode(), outcome.getRevision(), previousRevision));
        }
        requests.get(acknowledgedCount++).revision = outcome.getRevision();
    }

    /** Returns whether the operator was ever shown {@code version} as installed, or as a path that meets the flow's rules. */
    boolean wasShownAsRegular(long version) {
        return regularVersions.contains(version);
    }

    void permitRollback(long revision) {
        publishedRevision = revision;
    }

    void addRecord(FlowRecord record) {
        if (record.getRevision() < publishedRevision) {
            throw new Violation(
                    DURABILITY,
                    "flow %s went back from revision %d to %d"
                            .formatted(flowId, publishedRevision, record.getRevision()));
        }
        publishedRevision = record.getRevision();
        for (PathRecord path : record.getPathsList()) {
            long version = path.getVersion();
            if (record.getState() == FlowState.INSTALLED
                    || !(record.getProvisionalVersionsList().contains(version)
                            || record.getInvalidVersionsList().contains(version))) {
                regularVersions.add(version);
            }
        }
        if (record.getState() == FlowState.INSTALLED) {
            installedRevision = record.getRevision();
        }
    }

    /** Returns null if the last request is a delete. */
    @Nullable
    FlowSpec getLatestSpec() {
        return requests.get(requests.size() - 1).spec;
    }

    /** Returns the request that got {@code revision}, or else the latest. */
    @Nullable
    FlowSpec findSpec(long revision) {
        return requests.stream()
                .filter(request -> request.revision == revision)
                .findFirst()
                .orElse(requests.get(requests.size() - 1))
                .spec;
    }

    boolean hasSpec(Predicate<FlowSpec> predicate) {
        return hasSpecSince(0, predicate);
    }

    boolean hasSpecSince(int fromIndex, Predicate<FlowSpec> predicate) {
        return requests.stream()
                .skip(fromIndex)
                .anyMatch(request -> request.spec != null && predicate.test(request.spec));
    }

    /** Returns whether a put of {@code key} follows the request that got {@code revision}, whose acknowledgement may be missing. */
    boolean hasPutAfter(long revision, FlowKey key) {
        int index = 0;
        while (index < acknowledgedCount && requests.get(index).revision < revision) {
            index++;
        }
        return requests.stream()
                .skip(index + 1L)
                .anyMatch(request ->
                        request.spec != null && FlowKey.listKeys(request.spec).contains(key));
    }

    long getLatestRevision() {
        return requests.get(requests.size() - 1).revision;
    }

    /** Returns the index of the latest request that was seen installed: no path implements an earlier one. */
    int getOldestLiveIndex() {
        int index = acknowledgedCount - 1;
        while (index > 0 && requests.get(index).revision > installedRevision) {
            index--;
        }
        return Math.max(0, index);
    }

    /** Returns whether a request at or after {@code fromIndex} deletes the flow or gives it another match. */
    boolean isWithdrawnSince(FlowKey key, int fromIndex) {
        FlowSpec first = requests.get(fromIndex).spec;
        return first == null
                || requests.subList(fromIndex, requests.size()).stream()
                        .anyMatch(request -> request.spec == null
                                || request.spec.getBidirectional() != first.getBidirectional()
                                || !FlowKey.listKeys(request.spec).contains(key));
    }

    /** Returns the diversity group that every request at or after {@code fromIndex} names, or an empty string. */
    String getGroupSince(int fromIndex) {
        String group = getGroup(requests.get(fromIndex));
        return group.isEmpty()
                        || requests.subList(fromIndex, requests.size()).stream()
                                .allMatch(request -> getGroup(request).equals(group))
                ? group
                : "";
    }

    private static String getGroup(Request request) {
        return request.spec == null ? "" : request.spec.getDiversityGroup();
    }

    /** Returns the most bandwidth that a present path of the flow can have. */
    int getMaxBandwidthKbps() {
        return getMaxBandwidthKbps(getOldestLiveIndex());
    }

    int getMaxBandwidthKbps(int fromIndex) {
        return requests.subList(fromIndex, requests.size()).stream()
                .mapToInt(request -> request.spec == null ? 0 : request.spec.getBandwidthKbps())
                .max()
                .orElse(0);
    }

    /** Returns the least bandwidth among the puts of {@code key} at or after {@code fromIndex}, or 0 if none. */
    int getMinBandwidthKbps(FlowKey key, int fromIndex) {
        int minKbps = 0;
        for (Request request : requests.subList(fromIndex, requests.size())) {
            FlowSpec spec = request.spec;
            if (spec != null
                    && FlowKey.listKeys(spec).contains(key)
                    && (minKbps == 0 || spec.getBandwidthKbps() < minKbps)) {
                minKbps = spec.getBandwidthKbps();
            }
        }
        return minKbps;
    }
}
