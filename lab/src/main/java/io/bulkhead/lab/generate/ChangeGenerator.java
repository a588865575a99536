package io.bulkhead.lab.generate;

import io.bulkhead.lab.workload.Change;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;

/** Draws operator changes at random times: of every ten, three create a flow, three delete one and four modify one. */
final class ChangeGenerator {
    private enum Kind {
        CREATE,
        DELETE,
        MODIFY
    }

    private final Random random;
    private final List<Kind> kinds = new ArrayList<>();

    ChangeGenerator(int changesPerMinute, Random random) {
        this.random = random;
        for (long i = 0; i < changesPerMinute * ScenarioGenerator.DURATION_MS / 60_000; i++) {
            kinds.add(i % 10 < 3 ? Kind.CREATE : i % 10 < 6 ? Kind.DELETE : Kind.MODIFY);
        }
        Collections.shuffle(kinds, random);
    }

    int getCreationCount() {
        return Collections.frequency(kinds, Kind.CREATE);
    }

    /** {@code newFlows} has {@link #getCreationCount} elements. */
    List<Change> generate(List<FlowSpec> initialFlows, List<FlowSpec> newFlows, List<String> carriers) {
        long[] timesMs = random.longs(kinds.size(), 0, ScenarioGenerator.DURATION_MS)
                .sorted()
                .toArray();
        List<FlowSpec> flows = new ArrayList<>(initialFlows);
        Iterator<FlowSpec> creations = newFlows.iterator();
        List<Change> changes = new ArrayList<>();
        for (int i = 0; i < timesMs.length; i++) {
            if (kinds.get(i) == Kind.CREATE) {
                FlowSpec flow = creations.next();
                flows.add(flow);
                changes.add(Change.put(timesMs[i], flow));
            } else if (!flows.isEmpty()) {
                Collections.swap(flows, random.nextInt(flows.size()), flows.size() - 1);
                FlowSpec flow = flows.remove(flows.size() - 1);
                if (kinds.get(i) == Kind.DELETE) {
                    changes.add(Change.delete(timesMs[i], flow.getId()));
                } else {
                    FlowSpec modified = modifyFlow(flow, carriers);
                    flows.add(modified);
                    changes.add(Change.put(timesMs[i], modified));
                }
            }
        }
        return changes;
    }

    private FlowSpec modifyFlow(FlowSpec flow, List<String> carriers) {
        FlowSpec.Builder modified = flow.toBuilder();
        switch (random.nextInt(carriers.isEmpty() ? 2 : 3)) {
            case 0 ->
                modified.setBandwidthKbps(Math.max(1, flow.getBandwidthKbps() * (random.nextBoolean() ? 3 : 1) / 2));
            case 1 -> modified.setPriority(random.nextInt(FlowSpecs.MAX_PRIORITY + 1));
            default -> modified.clearExcludeDomains().addExcludeDomains(FlowClass.pick(carriers, random));
        }
        return modified.build();
    }
}
