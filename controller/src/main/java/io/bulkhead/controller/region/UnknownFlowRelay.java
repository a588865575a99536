package io.bulkhead.controller.region;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.LivePath;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.SurveyedFlow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells the parent, which may keep them as orphans, what becomes of the children's flows that the region's log lacks. */
final class UnknownFlowRelay {
    private static final int MAX_PATH_COUNT = 2;

    /** A child's flow key or route label. */
    private record Key(int child, long value) {}

    private record Entry(long provisionalKey, List<LivePath> paths) {}

    private final UpwardReport report;
    private final Map<Key, Entry> entriesByKey = new HashMap<>();
    private final Multimap<Key, Entry> entriesByLabel = ArrayListMultimap.create();

    UnknownFlowRelay(UpwardReport report) {
        this.report = report;
    }

    /** Each Hello issues the provisional keys again. */
    void clearFlows() {
        entriesByKey.clear();
        entriesByLabel.clear();
    }

    void addFlow(Child child, SurveyedFlow surveyed, long provisionalKey) {
        Entry entry = new Entry(provisionalKey, new ArrayList<>());
        entriesByKey.put(new Key(child.number, surveyed.getRequest().getFlowKey()), entry);
        surveyed.getPathsList().forEach(path -> {
            entry.paths()
                    .add(LivePath.newBuilder()
                            .setVersion(path.getVersion())
                            .setRouteLabel(path.getRouteLabel())
                            .build());
            entriesByLabel.put(new Key(child.number, path.getRouteLabel()), entry);
        });
    }

    void onChildReport(Child child, Report childReport) {
        if (entriesByKey.isEmpty()) {
            return;
        }
        for (IngressStatus status : childReport.getIngressesList()) {
            Entry entry = entriesByKey.get(new Key(child.number, status.getFlowKey()));
            if (entry != null && !status.getUnconfirmed()) {
                entry.paths().clear();
                Iterables.addAll(entry.paths(), Iterables.limit(status.getPathsList(), MAX_PATH_COUNT));
                reportPaths(entry);
            }
        }
        for (int label : childReport.getFailedRoutesList()) {
            for (Entry entry : entriesByLabel.removeAll(new Key(child.number, label))) {
                entry.paths().removeIf(path -> path.getRouteLabel() == label);
                reportPaths(entry);
            }
        }
        for (long flowKey : childReport.getRemovedFlowsList()) {
            Entry entry = entriesByKey.remove(new Key(child.number, flowKey));
            if (entry != null) {
                report.editAwaited().addRemovedFlows(entry.provisionalKey());
            }
        }
    }

    private void reportPaths(Entry entry) {
        IngressStatus.Builder status = IngressStatus.newBuilder().setFlowKey(entry.provisionalKey());
        entry.paths().forEach(path -> status.addPathsBuilder().setVersion(path.getVersion()));
        report.addStatus(status.build());
    }
}
