package io.bulkhead.model.io;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import org.apache.commons.text.similarity.LongestCommonSubsequence;

/** Finds the field that a misspelt name stands for. */
public final class FieldNames {
    private static final int MAX_COMPARED_LENGTH = 80;

    private FieldNames() {}

    /** Prefers the candidate with the most letters of {@code name} in their order, so that an abbreviation finds it too. */
    public static String findNearest(String name, Collection<String> candidates) {
        String normalized =
                name.substring(0, Math.min(name.length(), MAX_COMPARED_LENGTH)).toLowerCase(Locale.ROOT);
        return Collections.min(
                candidates,
                Comparator.comparing((String candidate) -> -new LongestCommonSubsequence().apply(normalized, candidate))
                        .thenComparing(String::length));
    }
}
