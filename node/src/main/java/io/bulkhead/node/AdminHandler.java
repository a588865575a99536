package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.deployment.administration.AdminReply;
import io.bulkhead.deployment.administration.AdminRequest;
import io.bulkhead.deployment.administration.ApplyInventory;
import io.bulkhead.node.Leadership.Term;
import io.bulkhead.protocol.Connection;
import io.bulkhead.replication.Replica;
import io.bulkhead.replication.Write;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the group's administrator, on the controller's thread.
 *
 * <p>A controller's inventory never changes. To apply another, the leader stops its controller, checks the store, logs
 * the inventory and steps down. The next leader starts from it as after any failover, which disturbs no flow.
 */
record AdminHandler(Tier tier, Leadership leadership, Replica replica)
        implements ConnectionListener<AdminRequest, AdminReply> {
    private static final Logger LOG = LoggerFactory.getLogger(AdminHandler.class);

    @Override
    public void onConnected(Connection<AdminReply> connection, Identity peer) {}

    @Override
    public void onDisconnected(Connection<AdminReply> connection) {}

    @Override
    public void onMessage(Connection<AdminReply> connection, AdminRequest request) {
        Consumer<AdminReply.Builder> reply = body ->
                connection.send(body.setRequestId(request.getRequestId()).build());
        Term term = leadership.getTerm();
        ApplyInventory apply = request.getApplyInventory();
        if (term == null) {
            reply.accept(AdminReply.newBuilder().setNotLeader(true));
        } else if (!request.hasApplyInventory()) {
            confirmInventory(
                    term,
                    body -> reply.accept(
                            tier.getInventoryRules().describeState(body, term.inventory(), replica.readContents())));
        } else if (apply.getInventory().equals(term.inventory())) {
            confirmInventory(term, reply);
        } else {
            String refusal = findRefusal(term.inventory(), apply);
            if (refusal != null) {
                reply.accept(AdminReply.newBuilder().setRefusal(refusal));
            } else if (apply.getDryRun()) {
                confirmInventory(term, reply);
            } else {
                leadership.stopController();
                term.log().append(List.of(), () -> storeInventory(term, apply, reply));
            }
        }
    }

    /** A deposed leader, whose inventory may be old, cannot commit and so never replies. */
    private static void confirmInventory(Term term, Consumer<AdminReply.Builder> reply) {
        term.log().append(List.of(), () -> reply.accept(AdminReply.newBuilder().setInventory(term.inventory())));
    }

    /** Runs when the stopped controller's last write is in the store, so that this check is final. */
    private void storeInventory(Term term, ApplyInventory apply, Consumer<AdminReply.Builder> reply) {
        String refusal = findRefusal(term.inventory(), apply);
        if (refusal != null) {
            reply.accept(AdminReply.newBuilder().setRefusal(refusal));
            replica.stepDown();
            return;
        }
        List<Write> writes = new ArrayList<>(List.of(StoredInventory.createWrite(apply.getInventory())));
        try {
            writes.addAll(tier.getInventoryRules()
                    .listChangeWrites(term.inventory(), apply.getInventory(), replica.readContents()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("findRefusal admitted a malformed inventory", e);
        }
        term.log().append(writes, () -> {
            LOG.info("Stored a new inventory of {} bytes", apply.getInventory().size());
            // The administrator repeats the request, and the next leader confirms it once it uses the inventory.
            replica.stepDown();
        });
    }

    private @Nullable String findRefusal(ByteString present, ApplyInventory apply) {
        return tier.getInventoryRules().findRefusal(present, apply, replica::readContents);
    }
}
