package io.bulkhead.routing;

/** What a correction says of a child's capacity, in a form that the child can test again. Its parent knows only an ID. */
public interface Condition {
    interface Sink {
        /** Equal conditions have equal IDs. */
        void addCondition(long id, Condition condition);
    }

    /** May return false although the correction is still right, but never the reverse. */
    boolean isTrue();
}
