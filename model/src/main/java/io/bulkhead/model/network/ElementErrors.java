package io.bulkhead.model.network;

import java.util.ArrayList;
import java.util.List;

/** Collects the first error of each element, so that one message names all that is wrong with a network. */
final class ElementErrors {
    private static final int MAX_LISTED_COUNT = 20;

    private final List<String> messages = new ArrayList<>();
    private int errorCount;

    /** Runs {@code check}, and keeps the message of the {@link IllegalArgumentException} that it may throw. */
    void runCheck(String prefix, Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException e) {
            if (++errorCount <= MAX_LISTED_COUNT) {
                messages.add(prefix + e.getMessage());
            }
        }
    }

    boolean isEmpty() {
        return errorCount == 0;
    }

    void throwIfAny() {
        if (errorCount > 0) {
            String omitted =
                    errorCount > messages.size() ? "\n  and " + (errorCount - messages.size()) + " more errors" : "";
            throw new IllegalArgumentException(String.join("\n  ", messages) + omitted);
        }
    }
}
