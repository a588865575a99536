package io.bulkhead.simulator.agreement;

import com.google.protobuf.Message;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.Statements;
import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.Signature;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.simulator.runtime.MessageMutator;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Builds what a replica can build from its own key and all that it has seen. */
final class MessageForger {
    private static final int MAX_KEPT_COUNT = 200;

    private final Scheduler scheduler;
    private final int self;
    private final SimulatedKeys keys;
    private final MessageMutator mutator;

    /** A sample of the messages and parts of messages seen, by type or, for certificates, by kind. */
    private final Map<String, List<Message>> seenByType = new HashMap<>();

    MessageForger(Scheduler scheduler, int self) {
        this.scheduler = scheduler;
        this.self = self;
        keys = SimulatedKeys.ofReplica(self);
        mutator = new MessageMutator(scheduler);
    }

    void recordMessage(Message message) {
        List<Message> seen = seenByType.computeIfAbsent(getType(message), type -> new ArrayList<>());
        if (seen.size() == MAX_KEPT_COUNT) {
            seen.remove(scheduler.getRandom().nextInt(MAX_KEPT_COUNT));
        }
        seen.add(message);
        if (!(message instanceof Certificate)) {
            transformParts(message, part -> {
                recordMessage(part);
                return part;
            });
        }
    }

    /** Changes any field, or replaces parts with ones seen earlier, and signs the result again. */
    ReplicaMessage forgeMessage(ReplicaMessage message) {
        ReplicaMessage forged = message;
        do {
            forged = (ReplicaMessage) (scheduler.drawChance(0.5) ? mutator.mutateMessage(forged) : replayParts(forged));
        } while (scheduler.drawChance(0.3));
        return (ReplicaMessage) signParts(scheduler.drawChance(0.8) ? repairProposal(forged) : forged);
    }

    /** Makes the leader's vote match the batch. */
    ReplicaMessage repairProposal(ReplicaMessage message) {
        if (!message.hasProposal()) {
            return message;
        }
        Statement vote = Statements.createVote(
                message.getGeneration(), message.getProposal().getBatch());
        return message.toBuilder()
                .setProposal(message.getProposal().toBuilder().setVote(sign(vote)))
                .build();
    }

    Certificate sign(Statement statement) {
        return Certificate.newBuilder()
                .setStatement(statement)
                .addSignatures(Signature.newBuilder()
                        .setReplica(self)
                        .setValue(keys.sign(Statements.computeDigest(statement, ""))))
                .build();
    }

    private Message replayParts(Message message) {
        List<Message> seen = seenByType.get(getType(message));
        return seen != null && scheduler.drawChance(0.15)
                ? scheduler.drawElement(seen)
                : transformParts(message, this::replayParts);
    }

    private Message signParts(Message message) {
        if (message instanceof SignedInput input && input.getOrigin().equals(keys.name())) {
            return keys.signInput(input.toBuilder());
        }
        if (message instanceof ReplicaMessage) {
            ReplicaMessage.Builder relay = ((ReplicaMessage) transformParts(message, this::signParts)).toBuilder();
            if (relay.getInputsCount() > 0 && scheduler.drawChance(0.5)) {
                relay.clearInputDigests()
                        .getInputsList()
                        .forEach(input -> relay.addInputDigests(HashedInput.computeDigest(input)));
            }
            return relay.build();
        }
        if (!(message instanceof Certificate certificate)) {
            return transformParts(message, this::signParts);
        }
        Certificate.Builder signed = certificate.toBuilder();
        for (Signature.Builder signature : signed.getSignaturesBuilderList()) {
            if (signature.getReplica() == self) {
                signature.setValue(keys.sign(Statements.computeDigest(signed.getStatement(), signature.getReason())));
            }
        }
        return signed.build();
    }

    private static Message transformParts(Message message, UnaryOperator<Message> transform) {
        Message.Builder builder = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (value instanceof Message part) {
                builder.setField(field, transform.apply(part));
            } else if (value instanceof List<?> elements) {
                builder.setField(
                        field,
                        elements.stream()
                                .map(element -> element instanceof Message part ? transform.apply(part) : element)
                                .toList());
            }
        });
        return builder.build();
    }

    private static String getType(Message message) {
        return message instanceof Certificate certificate
                ? "Certificate " + certificate.getStatement().getKindValue()
                : message.getDescriptorForType().getName();
    }
}
