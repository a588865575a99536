package io.bulkhead.model.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds an overlapping {@link Selector} without a scan. Each pair of names has a decision tree: each inner node divides its selectors by one
 * bit, which they require to be 0, require to be 1, or ignore. A search skips a node if it contradicts a bit that all the
 * node's selectors require.
 */
public final class MatchIndex<T> {
    private static final int MIN_SPLIT_SIZE = 16;
    private static final int ZERO = 0;
    private static final int ONE = 1;
    private static final int IGNORED = 2;

    private record Entry<T>(Selector selector, T owner) {}

    private static final class Node<T> {
        /** By word, the bits that every selector ever added here requires to be 1, and those it requires to be 0. */
        final long[] commonOnes = createFullMasks();

        final long[] commonZeros = createFullMasks();

        /** Empty in an inner node. */
        List<Entry<T>> entries = new ArrayList<>(1);

        /** Empty in a leaf. */
        List<Node<T>> children = List.of();

        int size;
        int word;
        long bit;

        Node<T> getChild(Selector selector) {
            boolean isOne = (selector.getOnes(word) & bit) != 0;
            boolean isZero = (selector.getZeros(word) & bit) != 0;
            return children.get(isOne ? ONE : isZero ? ZERO : IGNORED);
        }

        void addEntry(Entry<T> entry) {
            size++;
            for (int index = 0; index < Selector.WORD_COUNT; index++) {
                commonOnes[index] &= entry.selector.getOnes(index);
                commonZeros[index] &= entry.selector.getZeros(index);
            }
            if (!children.isEmpty()) {
                getChild(entry.selector).addEntry(entry);
                return;
            }
            entries.add(entry);
            // Equal selectors cannot be divided, so a failed attempt is repeated only at twice the size.
            if (size >= MIN_SPLIT_SIZE && Integer.bitCount(size) == 1 && chooseBit()) {
                children = List.of(new Node<>(), new Node<>(), new Node<>());
                entries.forEach(moved -> getChild(moved.selector).addEntry(moved));
                entries = List.of();
            }
        }

        /** Returns whether some bit divides the entries. It prefers one that none ignores, since a search must enter that branch too. */
        boolean chooseBit() {
            int bestRank = 0;
            for (int index = 0; index < Selector.WORD_COUNT; index++) {
                long anyOnes = 0;
                long anyZeros = 0;
                long anyIgnored = 0;
                for (Entry<T> entry : entries) {
                    anyOnes |= entry.selector.getOnes(index);
                    anyZeros |= entry.selector.getZeros(index);
                    anyIgnored |= ~(entry.selector.getOnes(index) | entry.selector.getZeros(index));
                }
                long[] bitsByRank = {
                    0, (anyOnes | anyZeros) & anyIgnored, anyOnes & anyZeros, anyOnes & anyZeros & ~anyIgnored
                };
                for (int rank = bestRank + 1; rank < bitsByRank.length; rank++) {
                    if (bitsByRank[rank] != 0) {
                        bestRank = rank;
                        word = index;
                        bit = Long.lowestOneBit(bitsByRank[rank]);
                    }
                }
            }
            return bestRank > 0;
        }

        boolean removeEntry(Entry<T> entry) {
            boolean isRemoved = children.isEmpty()
                    ? entries.remove(entry)
                    : getChild(entry.selector).removeEntry(entry);
            if (isRemoved && --size == 0) {
                children = List.of();
                entries = new ArrayList<>();
                Arrays.fill(commonOnes, -1);
                Arrays.fill(commonZeros, -1);
            }
            return isRemoved;
        }

        @Nullable
        T findOwner(Selector selector, Predicate<T> isAccepted) {
            for (int index = 0; index < Selector.WORD_COUNT; index++) {
                if ((commonOnes[index] & selector.getZeros(index)) != 0
                        || (commonZeros[index] & selector.getOnes(index)) != 0) {
                    return null;
                }
            }
            for (Entry<T> entry : entries) {
                if (entry.selector.overlaps(selector) && isAccepted.test(entry.owner)) {
                    return entry.owner;
                }
            }
            for (Node<T> child : children) {
                T owner = child.findOwner(selector, isAccepted);
                if (owner != null) {
                    return owner;
                }
            }
            return null;
        }

        private static long[] createFullMasks() {
            long[] masks = new long[Selector.WORD_COUNT];
            Arrays.fill(masks, -1);
            return masks;
        }
    }

    /** By {@link Selector#hashNames}. No tree is empty. */
    private final Map<Long, Node<T>> roots = new HashMap<>();

    public boolean isEmpty() {
        return roots.isEmpty();
    }

    /** The selectors may overlap those of other owners. */
    public void addOwner(List<Selector> selectors, T owner) {
        for (Selector selector : selectors) {
            roots.computeIfAbsent(selector.hashNames(), unused -> new Node<>()).addEntry(new Entry<>(selector, owner));
        }
    }

    /** Returns whether {@code owner} was added with {@code selectors}. */
    public boolean removeOwner(List<Selector> selectors, T owner) {
        boolean isRemoved = false;
        for (Selector selector : selectors) {
            Node<T> root = roots.get(selector.hashNames());
            isRemoved |= root != null && root.removeEntry(new Entry<>(selector, owner));
            if (root != null && root.size == 0) {
                roots.remove(selector.hashNames());
            }
        }
        return isRemoved;
    }

    /** Returns some accepted owner whose selectors overlap {@code selector}. */
    public @Nullable T findOwner(Selector selector, Predicate<T> isAccepted) {
        Node<T> root = roots.get(selector.hashNames());
        return root == null ? null : root.findOwner(selector, isAccepted);
    }

    public boolean hasOwner(List<Selector> selectors, Predicate<T> isAccepted) {
        return selectors.stream().anyMatch(selector -> findOwner(selector, isAccepted) != null);
    }
}
