package io.bulkhead.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.leadership.HandoverPolicy.Downstream;
import io.bulkhead.protocol.ControlLink;
import io.bulkhead.replication.Survey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HandoverPolicyTest {
    private static final long HOUR_MS = 3_600_000;

    private final List<Replica> replicas = new ArrayList<>();
    private final List<Long> handoverTimesMs = new ArrayList<>();

    /** Takes a replica's index, and the name of a peer: d0, d1 and so on below the group, and p0 to p3 above it. */
    private BiPredicate<Integer, String> isSilent = (replica, peer) -> false;

    private long nowMs;
    private long roundTripMs;
    private long leaderBacklogMs;
    private long term = 1;
    private int leaderIndex;
    private boolean isRelaying;
    private int pingCount;

    @ParameterizedTest
    @CsvSource({
        "SWITCHES, 1, d.*",
        "SWITCHES, 400, d.*",
        "SWITCHES, 400, d.*[02468]",
        "SWITCHES, 400, p.*",
        "SWITCHES, 5, p[0-2]",
        "CHILDREN, 2, d.*",
        "CHILDREN, 1, p.*",
        "CHILDREN, 8, p.*"
    })
    void handsOverWithinASecondToTheFollowerThatReachesThePeers(
            Downstream downstream, int peerCount, String lostPeers) {
        startGroup(downstream, peerCount);

        isSilent = (replica, peer) -> replica != 2 && peer.matches(lostPeers);
        runFor(1_000);

        assertThat(leaderIndex).isEqualTo(2);
        runFor(60_000);
        assertThat(handoverTimesMs).hasSize(1);
    }

    @Test
    void repeatedPartitionsAreEachHandledWithinASecond() {
        startGroup(Downstream.SWITCHES, 10);
        for (int round = 1; round <= 12; round++) {
            int isolatedIndex = leaderIndex;
            isSilent = (replica, peer) -> replica == isolatedIndex;
            runFor(1_000);
            assertThat(handoverTimesMs).hasSize(round);
            isSilent = (replica, peer) -> false;
            runFor(4_000);
        }
    }

    @Test
    void handsOverForASingleSwitch() {
        startGroup(Downstream.SWITCHES, 10);

        isSilent = (replica, peer) -> replica == 0 && peer.equals("d7");
        runFor(10_000);

        assertThat(handoverTimesMs).hasSize(1);
    }

    @Test
    void settlesInEveryFixedPartition() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            startGroup(Downstream.SWITCHES, 4);
            Map<String, Boolean> silence = new HashMap<>();
            isSilent = (replica, peer) -> silence.computeIfAbsent(replica + peer, key -> random.nextBoolean());

            runFor(200_000);

            assertThat(handoverTimesMs).as("partition %s", silence).hasSizeLessThanOrEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 700, 1_500, 5_000})
    void slowOrPausedPeersCauseNoHandover(int delayMs) {
        startGroup(Downstream.SWITCHES, 10);

        roundTripMs = delayMs;
        runFor(60_000);
        roundTripMs = 0;
        // Each pause ends one tick later for the leader.
        isSilent = (replica, peer) -> nowMs % (delayMs + 700) < delayMs + (replica == 0 ? 100 : 0);
        runFor(60_000);

        assertThat(handoverTimesMs).isEmpty();
    }

    /** A starved switch serves each of its connections once in a long pass, those of the followers first. */
    @ParameterizedTest
    @ValueSource(ints = {400, 1_000})
    void peersThatResumeAndAnswerTheFollowersFirstCauseNoHandover(int passMs) {
        startGroup(Downstream.SWITCHES, 10);
        long resumeMs = nowMs + 1_500;
        isSilent = (replica, peer) ->
                peer.startsWith("d") && nowMs < resumeMs + passMs && (replica == 0 || nowMs != resumeMs);

        runFor(10_000);

        assertThat(handoverTimesMs).isEmpty();
    }

    /** In each pass, a starved host serves the leader's connections first, and then the followers' one by one. */
    @Test
    void peersThatAnswerInLongPassesCauseNoHandover() {
        startGroup(Downstream.SWITCHES, 10);
        isSilent = (replica, peer) -> peer.startsWith("d")
                && nowMs % 3_000 != (replica == 0 ? 0 : 1_000 + 100 * Integer.parseInt(peer.substring(1)));

        runFor(60_000);

        assertThat(handoverTimesMs).isEmpty();
    }

    @Test
    void switchesThatAreBusyWithTheLeadersChangesCauseNoHandover() {
        startGroup(Downstream.SWITCHES, 2);

        leaderBacklogMs = 8_000;
        // The ping that precedes the changes is still answered.
        runFor(HandoverPolicy.TICK_INTERVAL_MS);
        isSilent = (replica, peer) -> replica == 0 && peer.startsWith("d");
        runFor(8_000);

        assertThat(handoverTimesMs).isEmpty();
    }

    @Test
    void parentThatRestartsAndAcceptsAFollowerFirstCausesNoHandover() {
        startGroup(Downstream.SWITCHES, 10);
        long restartMs = nowMs + 5_000;

        isSilent = (replica, peer) -> peer.startsWith("p") && nowMs < restartMs + (replica == 0 ? 3_000 : 0);
        runFor(60_000);

        assertThat(handoverTimesMs).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderWithoutConnectionsHandsOverAtOnceOnlyIfItHasLostThem(boolean hadConnections) {
        startGroup(Downstream.SWITCHES, 10);
        if (hadConnections) {
            replicas.get(1).policy.recordFollowerLinks();
        }

        replicas.get(1).links = new PeerLinks(List.of(), List.of(), 2);
        leaderIndex = 1;
        term++;
        runFor(1_000);

        assertThat(handoverTimesMs).hasSize(hadConnections ? 1 : 0);
        runFor(5_000);
        assertThat(handoverTimesMs).hasSize(1);
    }

    @Test
    void parentReplicaThatIgnoresTheLeaderCausesNoHandoverEvenWithAnotherDown() {
        startGroup(Downstream.SWITCHES, 10);

        isSilent = (replica, peer) -> peer.equals("p0") || (replica == leaderIndex && peer.equals("p1"));
        runFor(600_000);

        assertThat(handoverTimesMs).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void childThatIgnoresTheLeaderIsRelayedAndDeposesNobody(int childCount) {
        startGroup(Downstream.CHILDREN, childCount);

        isSilent = (replica, peer) -> replica == leaderIndex && peer.equals("d0");
        runFor(HOUR_MS);

        assertThat(handoverTimesMs).isEmpty();
        assertThat(isRelaying).isTrue();

        isSilent = (replica, peer) -> false;
        runFor(1_000);
        assertThat(isRelaying).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, 300})
    void childThatKeepsReconnectingDelaysNoHandover(int intervalMs) {
        startGroup(Downstream.CHILDREN, 8);
        Replica leader = replicas.get(0);
        PeerLinks allLinks = leader.links;
        PeerLinks honestLinks =
                new PeerLinks(allLinks.downlinks().stream().skip(1).toList(), allLinks.uplinks(), 2);

        isSilent = (replica, peer) -> replica == 0 && peer.startsWith("p");
        for (int count = 0; count < 1_000 / intervalMs; count++) {
            leader.links = count % 2 == 0 ? honestLinks : allLinks;
            runFor(intervalMs);
        }

        assertThat(handoverTimesMs).hasSize(1);
    }

    @Test
    void childThatIgnoresTheFollowersDoesNotPreventTheRelayOfAnother() {
        startGroup(Downstream.CHILDREN, 8);

        isSilent = (replica, peer) -> peer.equals(replica == leaderIndex ? "d0" : "d1");
        runFor(10_000);

        assertThat(isRelaying).isTrue();
        assertThat(handoverTimesMs).isEmpty();
    }

    @Test
    void backsOffWhenTheSilenceFollowsTheLeader() {
        startGroup(Downstream.SWITCHES, 2);

        isSilent = (replica, peer) -> replica == leaderIndex;
        runFor(HOUR_MS);
        handoverTimesMs.clear();
        runFor(HOUR_MS);

        assertThat(handoverTimesMs).hasSizeLessThanOrEqualTo(6);
    }

    @Test
    void pingRateOfAHealthyGroupDoesNotGrowWithItsSwitches() {
        startGroup(Downstream.SWITCHES, 400);

        pingCount = 0;
        runFor(10_000);

        assertThat(pingCount).isLessThanOrEqualTo(200);
    }

    private void startGroup(Downstream downstream, int peerCount) {
        replicas.clear();
        handoverTimesMs.clear();
        leaderIndex = 0;
        isSilent = (replica, peer) -> false;
        IntStream.range(0, 3).forEach(index -> replicas.add(new Replica(index, downstream, peerCount)));
        runFor(10_000);
    }

    private void runFor(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += HandoverPolicy.TICK_INTERVAL_MS) {
            replicas.forEach(replica -> replica.links.streamAll().forEach(link -> ((Link) link).deliverAnswer()));
            replicas.get(leaderIndex).policy.tick(term);
        }
    }

    private final class Replica implements HandoverPolicy.Followers {
        final int index;
        PeerLinks links;
        final HandoverPolicy policy;
        final SurveyResponder responder;

        Replica(int index, Downstream downstream, int peerCount) {
            this.index = index;
            links = new PeerLinks(createLinks("d", peerCount), createLinks("p", 4), 2);
            policy = new HandoverPolicy(() -> links, downstream, this);
            responder = new SurveyResponder(() -> links);
        }

        @Override
        public void sendSurvey(Survey survey, ObjIntConsumer<String> onScore) {
            replicas.stream()
                    .filter(other -> other.index != index)
                    .forEach(other ->
                            onScore.accept(Integer.toString(other.index), other.responder.answerSurvey(survey)));
        }

        @Override
        public void transferLeadership(String replicaId, String reason) {
            leaderIndex = Integer.parseInt(replicaId);
            term++;
            handoverTimesMs.add(nowMs);
        }

        @Override
        public void startRelay(String replicaId, Set<String> reachedChildren) {
            assertThat(reachedChildren).doesNotContain("d0");
            isRelaying = true;
        }

        @Override
        public void stopRelay(Set<String> reachedChildren) {
            isRelaying &= !reachedChildren.contains("d0");
        }

        private List<Link> createLinks(String prefix, int count) {
            return IntStream.range(0, count)
                    .mapToObj(number -> new Link(index, prefix + number))
                    .toList();
        }
    }

    private final class Link implements ControlLink {
        private final int replicaIndex;
        private final String peerName;
        private long answerTimeMs = Long.MAX_VALUE;
        private long receiveCount;

        Link(int replicaIndex, String peerName) {
            this.replicaIndex = replicaIndex;
            this.peerName = peerName;
        }

        void deliverAnswer() {
            if (nowMs >= answerTimeMs && !isSilent.test(replicaIndex, peerName)) {
                answerTimeMs = Long.MAX_VALUE;
                receiveCount++;
            }
        }

        @Override
        public String getPeerName() {
            return peerName;
        }

        @Override
        public void sendPing() {
            pingCount++;
            answerTimeMs = Math.min(answerTimeMs, nowMs + roundTripMs);
        }

        @Override
        public long getReceiveCount() {
            return receiveCount;
        }

        @Override
        public long getBacklogMs() {
            return replicaIndex == leaderIndex ? leaderBacklogMs : 0;
        }
    }
}
