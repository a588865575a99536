package io.bulkhead.replay;

import io.bulkhead.agreement.HashedInput;
import io.bulkhead.replication.Write;
import java.util.List;

/** The methods of the same names of this replica's {@code Agreement}. Each only queues the call, and is thread-safe. */
public interface Ordering {
    void submit(HashedInput input);

    void publish(HashedInput input);

    void append(long generation, List<Write> writes);

    void stopExecuting(long generation, String reason);

    void suspectLeader(int replica, String reason);

    /** Asks for a step, because the application may have become ready for a batch, or have work. */
    void requestStep();
}
