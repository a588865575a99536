package io.bulkhead.simulator.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.replay.wire.LeaderData;
import io.bulkhead.replication.Write;
import io.bulkhead.simulator.agreement.Adversary;
import io.bulkhead.simulator.agreement.Instance;
import io.bulkhead.simulator.agreement.RandomAdversary;
import io.bulkhead.simulator.runtime.MessageMutator;
import io.bulkhead.simulator.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.util.List;

/** Adds lies in the replay's own messages to those of a {@link RandomAdversary}. */
final class ParentAdversary implements Adversary {
    private final Scheduler scheduler;
    private final Adversary ordering;
    private final MessageMutator mutator;
    private final double forgeProbability;

    ParentAdversary(Scheduler scheduler, int self) {
        this.scheduler = scheduler;
        // A leader that orders correctly stays, and so gets to lie about searches and commits.
        ordering = scheduler.drawChance(0.3) ? Adversary.NONE : new RandomAdversary(scheduler, self);
        mutator = new MessageMutator(scheduler);
        forgeProbability = scheduler.drawElement(List.of(0.0, 0.2, 1.0));
    }

    @Override
    public void routeMessage(Instance sender, int recipient, ReplicaMessage message) {
        ordering.routeMessage(sender, recipient, message);
    }

    @Override
    public ReplicaMessage receiveMessage(int sender, ReplicaMessage message) {
        return ordering.receiveMessage(sender, message);
    }

    @Override
    public boolean admitsInput(SignedInput input) {
        return ordering.admitsInput(input);
    }

    @Override
    public List<Write> alterWrites(List<Write> writes) {
        return ordering.alterWrites(writes);
    }

    @Override
    public ByteString alterLeaderData(ByteString data) {
        try {
            return !data.isEmpty() && scheduler.drawChance(forgeProbability)
                    ? mutator.mutateMessage(LeaderData.parseFrom(data)).toByteString()
                    : data;
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
