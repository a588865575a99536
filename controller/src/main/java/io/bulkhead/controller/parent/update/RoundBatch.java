package io.bulkhead.controller.parent.update;

import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.routing.Negotiation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rounds that one step began. A round is an update's wait for one answer from each of several domains. A storm has
 * several answers for each flow, so they are counted in flat arrays, and the update is touched only by the last.
 */
final class RoundBatch {
    private final List<Update> updates = new ArrayList<>();
    private final IntArrayList outstandingCounts = new IntArrayList();

    /** By round, and one more: where its slots start. A slot is an index of {@link #domains} and {@link #answers}. */
    private final IntArrayList firstSlots = IntArrayList.of(0);

    private final IntArrayList domains = new IntArrayList();
    private final List<@Nullable LegAnswer> answers = new ArrayList<>();
    private int openCount;

    /** Adds a domain to the round that {@link #closeRound} ends next. */
    void addDomain(int domain) {
        domains.add(domain);
        answers.add(null);
    }

    /** Makes a round of the domains that were added since the last one. */
    AwaitedDomains closeRound(Update update) {
        outstandingCounts.add(domains.size() - firstSlots.getInt(updates.size()));
        firstSlots.add(domains.size());
        updates.add(update);
        openCount++;
        return new AwaitedDomains(this, updates.size() - 1);
    }

    int getRoundCount() {
        return updates.size();
    }

    boolean isAnswered() {
        return openCount == 0;
    }

    Update getUpdate(int round) {
        return updates.get(round);
    }

    /** Returns whether this was the round's last outstanding answer. One from a domain that is not awaited is ignored. */
    boolean addAnswer(int round, int domain, LegAnswer answer) {
        for (int slot = firstSlots.getInt(round); slot < firstSlots.getInt(round + 1); slot++) {
            if (domains.getInt(slot) == domain && answers.get(slot) == null) {
                answers.set(slot, answer);
                int outstandingCount = outstandingCounts.getInt(round) - 1;
                outstandingCounts.set(round, outstandingCount);
                openCount -= outstandingCount == 0 ? 1 : 0;
                return outstandingCount == 0;
            }
        }
        return false;
    }

    int findOutstanding(int round, IntPredicate predicate) {
        for (int slot = firstSlots.getInt(round); slot < firstSlots.getInt(round + 1); slot++) {
            if (answers.get(slot) == null && predicate.test(domains.getInt(slot))) {
                return domains.getInt(slot);
            }
        }
        return -1;
    }

    /** A worker may call this for a round that is answered, since nothing changes its slots any more. */
    void passAnswers(int round, Negotiation negotiation) {
        for (int slot = firstSlots.getInt(round); slot < firstSlots.getInt(round + 1); slot++) {
            negotiation.addAnswer(domains.getInt(slot), Objects.requireNonNull(answers.get(slot)));
        }
    }
}
