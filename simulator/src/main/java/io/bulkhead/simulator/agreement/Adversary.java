package io.bulkhead.simulator.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.replication.Write;
import java.util.List;

/** What stands between a process's instances and the outside. The default methods are an honest replica's. */
public interface Adversary {
    Adversary NONE = new Adversary() {};

    /** Decides what, if anything, the process sends when {@code sender} asks it to send {@code message}. */
    default void routeMessage(Instance sender, int recipient, ReplicaMessage message) {
        if (sender.equals(sender.getProcess().getInstances().get(0))) {
            sender.getProcess().sendMessage(recipient, message);
        }
    }

    /** Returns what the instances get in place of {@code message}. */
    default ReplicaMessage receiveMessage(int sender, ReplicaMessage message) {
        return message;
    }

    default boolean admitsInput(SignedInput input) {
        return true;
    }

    default ByteString alterLeaderData(ByteString data) {
        return data;
    }

    default List<Write> alterWrites(List<Write> writes) {
        return writes;
    }
}
