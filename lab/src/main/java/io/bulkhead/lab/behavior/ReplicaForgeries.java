package io.bulkhead.lab.behavior;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.attestation.wire.Output;
import io.bulkhead.attestation.wire.SessionInput;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replay.wire.LeaderData;
import io.bulkhead.transport.Identity;
import java.io.UncheckedIOException;
import java.util.Random;

/** The false messages of a parent replica. Thread-safe. */
final class ReplicaForgeries {
    /** Flow keys and route labels count up from small numbers, so most of those below this bound exist. */
    private static final int MAX_TARGET_NUMBER = 512;

    private static final int TARGET_COUNT = 8;

    private final InputSigner signer;

    ReplicaForgeries(InputSigner signer) {
        this.signer = signer;
    }

    /** Returns a gateway's input with each put turned into a delete, signed with this replica's key. */
    SignedInput forgeRequest(SignedInput input) {
        try {
            SessionInput body = SessionInput.parseFrom(input.getBody());
            GatewayMessage.Builder request = GatewayMessage.parseFrom(body.getMessage()).toBuilder();
            if (!request.hasSubmit()) {
                return input;
            }
            request.getSubmitBuilder().getChangesBuilderList().stream()
                    .filter(FlowChange.Builder::hasPut)
                    .forEach(change -> change.setDelete(change.getPut().getId()));
            ByteString forged = body.toBuilder()
                    .setMessage(request.build().toByteString())
                    .build()
                    .toByteString();
            return signer.signInput(input.toBuilder().setBody(forged)).toBuilder()
                    .setOrigin(input.getOrigin())
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns an output that deletes and moves flows, other ones for each peer. */
    static Output forgeOutput(Identity peer, Output output) {
        Random random = new Random(peer.name().hashCode() + output.getSequence());
        try {
            ByteString message = switch (peer.role()) {
                case CONTROLLER ->
                    forgeCommands(ParentMessage.parseFrom(output.getMessage()), random)
                            .toByteString();
                case GATEWAY ->
                    forgeReply(LeaderMessage.parseFrom(output.getMessage()), random)
                            .toByteString();
                default -> output.getMessage();
            };
            return output.toBuilder().setMessage(message).build();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Claims that every append is committed. */
    static ByteString forgeLeaderData(ByteString encoded) throws InvalidProtocolBufferException {
        return LeaderData.parseFrom(encoded).toBuilder()
                .setCommittedCount(Long.MAX_VALUE)
                .build()
                .toByteString();
    }

    private static ParentMessage forgeCommands(ParentMessage message, Random random) {
        if (!message.hasCommands()) {
            return message;
        }
        Commands.Builder commands = message.getCommands().toBuilder();
        random.ints(TARGET_COUNT, 1, MAX_TARGET_NUMBER).forEach(commands::addRemovedFlows);
        random.ints(TARGET_COUNT, 1, MAX_TARGET_NUMBER).forEach(commands::addFailedRoutes);
        commands.getIngressesBuilderList().stream()
                .flatMap(ingress -> ingress.getPathsBuilderList().stream())
                .forEach(path -> path.setRouteLabel(random.nextInt(1, MAX_TARGET_NUMBER)));
        return ParentMessage.newBuilder().setCommands(commands).build();
    }

    private static LeaderMessage forgeReply(LeaderMessage message, Random random) {
        LeaderMessage.Builder forged = message.toBuilder();
        if (forged.hasFeed()) {
            forged.getFeedBuilder()
                    .getFlowsBuilderList()
                    .forEach(flow -> flow.setState(random.nextBoolean() ? FlowState.DELETED : FlowState.REFUSED)
                            .clearPaths());
        } else if (forged.hasSubmitReply()) {
            forged.getSubmitReplyBuilder()
                    .getOutcomesBuilderList()
                    .forEach(outcome -> outcome.setRevision(random.nextInt(MAX_TARGET_NUMBER)));
        }
        return forged.build();
    }
}
