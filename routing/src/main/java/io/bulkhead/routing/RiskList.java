package io.bulkhead.routing;

import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** An immutable list of the {@link RiskSet} risks that one side avoids. A branch shares the list of its parent. */
@SuppressWarnings("ClassCanBeRecord") // Compared by identity.
final class RiskList {
    static final RiskList EMPTY = new RiskList(RiskSet.NO_RISK, null);

    private final int risk;
    private final @Nullable RiskList rest;

    private RiskList(int risk, @Nullable RiskList rest) {
        this.risk = risk;
        this.rest = rest;
    }

    RiskList withRisk(int addedRisk) {
        return new RiskList(addedRisk, this);
    }

    void appendTo(IntList target) {
        for (RiskList list = this; list.rest != null; list = list.rest) {
            target.add(list.risk);
        }
    }

    /** Replaces the content of {@code set} with this list. */
    void copyTo(RiskSet set) {
        set.clear();
        for (RiskList list = this; list.rest != null; list = list.rest) {
            set.add(list.risk);
        }
    }
}
