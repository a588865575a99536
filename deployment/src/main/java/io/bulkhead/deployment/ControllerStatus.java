package io.bulkhead.deployment;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Comparator;

/**
 * The body of a controller's {@code /status}.
 *
 * @param ready whether the replica has caught up with its group
 * @param leader whether it runs its group's controller
 * @param term the term that it leads, or 0
 * @param entry the last one on its disk
 */
public record ControllerStatus(
        String name,
        String group,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String site,
        boolean ready,
        boolean leader,
        long term,
        Entry entry) {
    /** The position of a log entry. In the parent, {@code term} is its generation. */
    public record Entry(long term, long index) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return Comparator.comparingLong(Entry::term)
                    .thenComparingLong(Entry::index)
                    .compare(this, other);
        }
    }
}
