package io.bulkhead.adversary;

import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Report;
import org.jspecify.annotations.Nullable;

/**
 * One way of lying within one session with the parent. It sees every message, because a lie can start at any time.
 * {@code lie} is null while the child is honest.
 */
interface Tactic {
    /** Returns what the real controller receives instead of {@code commands}. */
    Commands rewriteCommands(Commands commands, @Nullable Lie lie, long nowNs);

    /** Returns what the parent receives instead of {@code report}. */
    Report rewriteReport(Report report, @Nullable Lie lie, long nowNs);

    /** Sends the reports that are due. */
    void step(@Nullable Lie lie, long nowNs);
}
