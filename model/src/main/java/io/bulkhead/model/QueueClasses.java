package io.bulkhead.model;

/**
 * The queue classes of routes. There are few, because flows share a route only within one class.
 */
public final class QueueClasses {
    /** Priorities 3 to 5, and routes that were stored without a class. */
    public static final int STANDARD = 0;

    /** Priorities 0 to 2. Served after {@link #STANDARD}. */
    public static final int BULK = 1;

    /** Priorities 6 and 7. Served first. */
    public static final int EXPEDITED = 2;

    /** The number of classes that a route can have. */
    public static final int COUNT = 3;

    /** Served last. It replaces a hop's class while the hop shares its capacity with a path that it is to replace. */
    public static final int OVERBOOKED = COUNT;

    private static final int MIN_STANDARD_PRIORITY = 3;
    private static final int MIN_EXPEDITED_PRIORITY = 6;

    private QueueClasses() {}

    public static int fromPriority(int priority) {
        if (priority >= MIN_EXPEDITED_PRIORITY) {
            return EXPEDITED;
        }
        return priority >= MIN_STANDARD_PRIORITY ? STANDARD : BULK;
    }

    /** Returns the lowest priority of {@code queueClass}. */
    public static int toPriority(int queueClass) {
        return switch (queueClass) {
            case EXPEDITED -> MIN_EXPEDITED_PRIORITY;
            case STANDARD -> MIN_STANDARD_PRIORITY;
            default -> 0;
        };
    }

    public static int toHighestPriority(int queueClass) {
        return switch (queueClass) {
            case EXPEDITED -> FlowSpecs.MAX_PRIORITY;
            case STANDARD -> MIN_EXPEDITED_PRIORITY - 1;
            default -> MIN_STANDARD_PRIORITY - 1;
        };
    }
}
