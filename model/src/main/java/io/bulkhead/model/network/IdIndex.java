package io.bulkhead.model.network;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Maps the IDs of one kind of element to their list indexes, and checks that they are valid and unique. */
final class IdIndex {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    private final String kind;
    private final Map<String, Integer> indexes = new HashMap<>();

    <T> IdIndex(String kind, List<T> elements, Function<T, String> getId) {
        this.kind = kind;
        for (T element : elements) {
            String id = getId.apply(element);
            checkSyntax(kind + " id", id);
            if (indexes.putIfAbsent(id, indexes.size()) != null) {
                throw new IllegalArgumentException(kind + " id=\"" + id + "\" is not unique");
            }
        }
    }

    static void checkSyntax(String field, String id) {
        if (!ID.matcher(id).matches()) {
            throw new IllegalArgumentException(field + "=\"" + id + "\"; expected a match of " + ID);
        }
    }

    boolean contains(String id) {
        return indexes.containsKey(id);
    }

    int getIndex(String id) {
        Integer index = indexes.get(id);
        if (index == null) {
            throw new IllegalArgumentException("the network has no " + kind + " \"" + id + "\"");
        }
        return index;
    }

    /** Checks a reference from the field {@code field} of the element {@code owner}. */
    void checkReference(String owner, String field, String id) {
        if (!contains(id)) {
            throw new IllegalArgumentException(
                    owner + ": " + field + "=\"" + id + "\"; expected the ID of a " + kind + " of the network");
        }
    }
}
