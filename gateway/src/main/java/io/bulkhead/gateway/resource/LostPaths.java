package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The paths that flows have lately lost to failures, so that a link that is cut still leads to its flows. */
public final class LostPaths implements FlowMirror.Listener {
    private static final long RETENTION_NS = Duration.ofMinutes(15).toNanos();

    /** Both paths, twice. */
    private static final int MAX_PATH_COUNT = 4;

    private record Entry(List<PathRecord> paths, long timeNs) {}

    /** By flow ID, the oldest first. */
    private final Map<String, Entry> entries = new LinkedHashMap<>();

    public LostPaths(FlowMirror mirror) {
        mirror.addListener(this);
    }

    @Override
    public void onFlowReplaced(@Nullable FlowRecord previous, FlowRecord flow) {
        String id = flow.getSpec().getId();
        if (flow.getDeleteRequested()) {
            entries.remove(id);
        } else if (previous != null && flow.getCause() == ChangeCause.PATH_FAILURE) {
            List<PathRecord> lostPaths = new ArrayList<>(listPaths(previous));
            listPaths(flow).forEach(kept -> lostPaths.removeIf(path -> path.getVersion() == kept.getVersion()));
            if (!lostPaths.isEmpty()) {
                int maxCount = Math.max(MAX_PATH_COUNT, lostPaths.size());
                listLostPaths(id).stream().limit(maxCount - lostPaths.size()).forEach(lostPaths::add);
                entries.remove(id);
                entries.put(id, new Entry(lostPaths, System.nanoTime()));
            }
        }
    }

    @Override
    public void onFlowsChanged(List<FlowRecord> flows) {
        removeExpiredEntries();
    }

    @Override
    public void onCleared() {
        entries.clear();
    }

    int countFlows() {
        removeExpiredEntries();
        return entries.size();
    }

    private void removeExpiredEntries() {
        for (Iterator<Entry> oldest = entries.values().iterator(); oldest.hasNext() && isExpired(oldest.next()); ) {
            oldest.remove();
        }
    }

    /** Returns the latest first. */
    List<PathRecord> listLostPaths(String id) {
        Entry entry = entries.get(id);
        return entry == null || isExpired(entry) ? List.of() : entry.paths();
    }

    static List<PathRecord> listPaths(FlowRecord flow) {
        return flow.getReceiversCount() == 0
                ? flow.getPathsList()
                : flow.getReceiversList().stream()
                        .flatMap(receiver -> receiver.getPathsList().stream())
                        .toList();
    }

    private static boolean isExpired(Entry entry) {
        return System.nanoTime() - entry.timeNs() > RETENTION_NS;
    }
}
