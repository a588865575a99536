package io.bulkhead.lab.judge;

import io.bulkhead.model.EnumNames;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeSet;

/** Counts findings by kind, and keeps a few examples of each. Thread-safe. */
final class Findings {
    private static final int EXAMPLE_COUNT = 3;

    private final Map<Violation, Integer> counts = new EnumMap<>(Violation.class);

    /** The alphabetically first, so that the report does not depend on the order of the threads. */
    private final Map<Violation, TreeSet<String>> examples = new EnumMap<>(Violation.class);

    synchronized void add(Violation kind, String description) {
        counts.merge(kind, 1, Integer::sum);
        TreeSet<String> descriptions = examples.computeIfAbsent(kind, unused -> new TreeSet<>());
        descriptions.add(description);
        if (descriptions.size() > EXAMPLE_COUNT) {
            descriptions.pollLast();
        }
    }

    void add(Violation kind, FlowHistory flow, long timeUs, String detail) {
        add(kind, "flow " + flow.getId() + " at " + Durations.format(timeUs) + ": " + detail);
    }

    /** Moves the findings of {@code kind} to {@code target}. */
    synchronized void moveFindings(Violation kind, Findings target) {
        Integer count = counts.remove(kind);
        if (count != null) {
            target.counts.merge(kind, count, Integer::sum);
            target.examples.put(kind, examples.remove(kind));
        }
    }

    synchronized Map<Violation, Integer> getCounts() {
        return new EnumMap<>(counts);
    }

    synchronized String format(String heading) {
        StringBuilder text = new StringBuilder();
        counts.forEach((kind, count) -> {
            text.append(heading + " " + EnumNames.formatName(kind) + ": " + count + "\n");
            examples.getOrDefault(kind, new TreeSet<>()).forEach(example -> text.append("    " + example + "\n"));
        });
        return text.toString();
    }
}
