package io.bulkhead.controller.parent.api;

import io.bulkhead.model.SharedUsage;
import java.util.ArrayDeque;
import java.util.Deque;

/** Divides the parent's backlog among the tokens, in proportion to their latest changes, so that none can fill it for the others. */
final class BacklogShares {
    private record Admission(String owner, int changeCount) {}

    private final Deque<Admission> admissions = new ArrayDeque<>();
    private final SharedUsage changes = new SharedUsage();

    void addChanges(String owner, int changeCount) {
        if (changeCount > 0) {
            admissions.add(new Admission(owner, changeCount));
            changes.addAmount(owner, changeCount);
        }
    }

    /** Returns what counts against the limits of {@code owner}: between two thirds and all of {@code backlog}. */
    long computeCharge(String owner, int backlog) {
        // Only the latest changes can still be waiting.
        while (!admissions.isEmpty() && changes.getTotal() - admissions.peek().changeCount() >= backlog) {
            Admission oldest = admissions.remove();
            changes.addAmount(oldest.owner(), -oldest.changeCount());
        }
        return admissions.isEmpty() ? backlog : backlog * changes.getCharge(owner) / changes.getTotal();
    }
}
