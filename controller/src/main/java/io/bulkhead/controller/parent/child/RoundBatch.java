package io.bulkhead.controller.parent.child;

import io.bulkhead.protocol.LegAnswer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Round}s that one step began. A storm has several answers for each flow, so they are counted in flat arrays,
 * and only the last one reaches the listener.
 */
public final class RoundBatch {
    private final List<Round.Listener> listeners = new ArrayList<>();
    private final IntArrayList outstandingCounts = new IntArrayList();

    /** By round, and one more: where its slots start. A slot is an index of {@link #domains} and {@link #answers}. */
    private final IntArrayList firstSlots = IntArrayList.of(0);

    private final IntArrayList domains = new IntArrayList();
    private final List<@Nullable LegAnswer> answers = new ArrayList<>();
    private int openCount;

    /** Adds a domain to the round that {@link #closeRound} ends next. */
    public void addDomain(int domain) {
        domains.add(domain);
        answers.add(null);
    }

    /** Makes a round of the domains that were added since the last one. */
    public Round closeRound(Round.Listener listener) {
        outstandingCounts.add(domains.size() - firstSlots.getInt(listeners.size()));
        firstSlots.add(domains.size());
        listeners.add(listener);
        openCount++;
        return new Round(this, listeners.size() - 1);
    }

    public int getRoundCount() {
        return listeners.size();
    }

    boolean isAnswered() {
        return openCount == 0;
    }

    /** Ignores an answer from a domain that is not awaited. */
    public void addAnswer(int round, int domain, LegAnswer answer) {
        for (int slot = firstSlots.getInt(round); slot < firstSlots.getInt(round + 1); slot++) {
            if (domains.getInt(slot) == domain && answers.get(slot) == null) {
                answers.set(slot, answer);
                if (outstandingCounts.set(round, outstandingCounts.getInt(round) - 1) == 1) {
                    openCount--;
                    listeners.get(round).onAnswered(new Round(this, round), domain);
                }
                return;
            }
        }
    }

    int findOutstanding(int round, IntPredicate predicate) {
        if (outstandingCounts.getInt(round) == 0) {
            return -1;
        }
        for (int slot = firstSlots.getInt(round); slot < firstSlots.getInt(round + 1); slot++) {
            if (answers.get(slot) == null && predicate.test(domains.getInt(slot))) {
                return domains.getInt(slot);
            }
        }
        return -1;
    }

    void passAnswers(int round, ObjIntConsumer<LegAnswer> consumer) {
        for (int slot = firstSlots.getInt(round); slot < firstSlots.getInt(round + 1); slot++) {
            consumer.accept(Objects.requireNonNull(answers.get(slot)), domains.getInt(slot));
        }
    }
}
