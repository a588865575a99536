package io.bulkhead.controller.domain.verification;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LOOPBACK_ENTRIES;

import io.bulkhead.controller.domain.StoredLoopbackEntry;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.RuleId.LoopbackId;
import io.bulkhead.openflow.SwitchCapacity.RejectedRule;
import io.bulkhead.replication.StoreContents;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;

/** Finds the disconnected switches that forward nothing, by loopback tokens from their neighbours. */
public final class ForwardingVerifier {
    private static final long ROUND_INTERVAL_NS = 1_000_000_000;

    /** The tokens of the last of these rounds may still be in flight. */
    private static final int MIN_UNANSWERED_ROUND_COUNT = 5;

    private static final class Check {
        final long nonce;
        int unansweredRoundCount;
        long countedRound;

        Check(long nonce) {
            this.nonce = nonce;
        }
    }

    private final DomainContext context;
    private final Int2ObjectMap<Check> checksBySwitch = new Int2ObjectLinkedOpenHashMap<>();
    private long round;
    private long roundStartNs;

    /** The switches that have confirmed their loopback entry. It is logged, since a new leader cannot read a disconnected switch. */
    private final BitSet loopbackSwitches = new BitSet();

    public ForwardingVerifier(DomainContext context) {
        this.context = context;
        roundStartNs = context.environment.getTimeNs();
    }

    public void restore(StoreContents store) {
        StoreTables.readTable(store, DOMAIN_TABLE_LOOPBACK_ENTRIES, StoredLoopbackEntry.parser())
                .forEach(stored -> loopbackSwitches.set(stored.getSwitchNumber()));
    }

    /** Sends a token across each link that leads to one of {@code disconnectedSwitches}, if a round is due. */
    void checkSwitches(BitSet disconnectedSwitches, long nowNs) {
        recordLoopbackEntries();
        checksBySwitch.keySet().removeIf((int number) -> !disconnectedSwitches.get(number) || !canReturnTokens(number));
        if (disconnectedSwitches.isEmpty() || nowNs - roundStartNs < ROUND_INTERVAL_NS) {
            return;
        }
        round++;
        roundStartNs = nowNs;
        NetworkState network = context.interior.network;
        for (LinkDirection direction : context.linkVerifier.getDirections()) {
            if (disconnectedSwitches.get(direction.toSwitch)
                    && canReturnTokens(direction.toSwitch)
                    && network.isSwitchReady(direction.fromSwitch)
                    && !network.isLinkDown(direction.linkNumber)) {
                sendToken(direction);
            }
        }
    }

    private boolean canReturnTokens(int switchNumber) {
        return !context.interior.network.isSwitchFenced(switchNumber) && loopbackSwitches.get(switchNumber);
    }

    /** A ready switch has confirmed each entry that it has not rejected. Any other keeps its last known state. */
    private void recordLoopbackEntries() {
        boolean hasChanges = false;
        for (SwitchEntry entry : context.interior.inventory.getSwitchesList()) {
            int number = entry.getNumber();
            boolean hasEntry = loopbackSwitches.get(number) || context.interior.network.isSwitchReady(number);
            for (RejectedRule rule : context.switchResources.getCapacity(number).rejectedRules()) {
                hasEntry &= !(rule.id() instanceof LoopbackId);
            }
            if (hasEntry != loopbackSwitches.get(number)) {
                loopbackSwitches.set(number, hasEntry);
                StoredLoopbackEntry stored =
                        StoredLoopbackEntry.newBuilder().setSwitchNumber(number).build();
                context.generations.deferWrite(
                        StoreTables.createWrite(DOMAIN_TABLE_LOOPBACK_ENTRIES, number, hasEntry ? stored : null));
                hasChanges = true;
            }
        }
        // The records concern only legs, and the batch of the first leg includes them.
        if (hasChanges && context.legs.getLegCount() > 0) {
            context.generations.appendDeferredWrites();
        }
    }

    /** A round counts only if a sender confirms its token within it, so a stalled control channel proves nothing. */
    private void sendToken(LinkDirection direction) {
        Check check = checksBySwitch.computeIfAbsent(
                direction.toSwitch,
                (int unused) -> new Check(context.environment.getRandom().nextLong()));
        long sentRound = round;
        context.dataPlane.sendLoopbackToken(
                direction.fromSwitch, direction.fromPort, check.nonce, DataPlane.SMALL_TOKEN_LENGTH);
        context.dataPlane.pingSwitch(direction.fromSwitch, () -> {
            if (round == sentRound && check.countedRound != sentRound) {
                check.countedRound = sentRound;
                check.unansweredRoundCount++;
            }
        });
    }

    void receiveToken(long nonce) {
        for (Check check : checksBySwitch.values()) {
            if (check.nonce == nonce) {
                check.unansweredRoundCount = 0;
            }
        }
    }

    boolean forwardsNothing(int switchNumber) {
        Check check = checksBySwitch.get(switchNumber);
        return check != null && check.unansweredRoundCount >= MIN_UNANSWERED_ROUND_COUNT;
    }
}
