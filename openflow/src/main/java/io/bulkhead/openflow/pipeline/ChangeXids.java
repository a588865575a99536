package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.RuleId.InteriorPortId;

/** The transaction IDs of changes, by which an error is traced to its cause. Those of requests lack the top bit. */
public final class ChangeXids {
    /** Of deletions, of the barriers between phases, and of the rules without which a switch cannot be in service. */
    static final long UNTRACED = 0;

    private static final long RULE_TAG = 2L << 30;
    private static final long TEST_TAG = 3L << 30;
    private static final long MODIFICATION_BIT = 1L << 29;

    private ChangeXids() {}

    public static boolean isChange(long xid) {
        return xid == UNTRACED || xid >= RULE_TAG;
    }

    /** Returns the xid of the messages that add {@code rule}. */
    static long fromRule(Rule rule) {
        return rule.id instanceof InteriorPortId port && port.queueId() == 0
                ? UNTRACED
                : RULE_TAG | (rule.state.serialNumber % MODIFICATION_BIT);
    }

    static long toModification(long xid) {
        return xid == UNTRACED ? xid : xid | MODIFICATION_BIT;
    }

    static long toAddition(long xid) {
        return xid & ~MODIFICATION_BIT;
    }

    /** Returns the xid of the test rules that measure the free capacity of {@code resource}. */
    static long fromTestedResource(int resource) {
        return TEST_TAG | resource;
    }
}
