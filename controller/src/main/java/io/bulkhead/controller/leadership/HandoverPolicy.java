package io.bulkhead.controller.leadership;

import io.bulkhead.replication.Survey;
import java.util.Locale;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader hands over, and to which follower. It has no I/O and no clock, and one thread uses it for the
 * life of the replica.
 *
 * <p>Silence alone is never the reason, since a slow peer is silent to every replica. The peers must answer a follower's
 * pings that were sent after the leader's became overdue, and still not answer the leader's. Time is counted in ticks,
 * which stretch when the leader itself is slow.
 */
public final class HandoverPolicy {
    /** The delay between two calls of {@link #tick}. Missed ticks must not be made up. */
    public static final long TICK_INTERVAL_MS = 100;

    private static final int SURVEY_TICKS = toTicks(1_000);

    /** Lets the leader's own answers arrive, if a peer has only just resumed. */
    private static final int FAST_CONFIRMATION_TICKS = toTicks(200);

    /** Lets the leader connect too, if a follower's advantage is a peer that has only just started. */
    private static final int SLOW_CONFIRMATION_TICKS = toTicks(4_000);

    /** A peer that resumes may answer a follower's ping long before the leader's older one, but not two in a row. */
    private static final int MIN_CONFIRMING_SURVEY_COUNT = 2;

    private static final int RECENT_LOSS_TICKS = toTicks(2_000);

    /** A child that returns counts as flapping for this long, which covers a slow confirmation. */
    private static final int FLAP_TICKS = toTicks(10_000);

    /** A shorter term suggests that the silence follows the leadership, so each one doubles the next one's minimum. */
    private static final int SHORT_TERM_TICKS = toTicks(3_000);

    private static final int MAX_MIN_TERM_TICKS = toTicks(600_000);

    /** What is below the group. */
    public enum Downstream {
        SWITCHES(0, 60_000),
        /** One child may lie, and ignore whichever replica leads. */
        CHILDREN(1, 3_600_000);

        private final int liarCount;

        /** The least time between two of a replica's handovers for a gain that is not major. */
        private final long minorIntervalMs;

        Downstream(int liarCount, long minorIntervalMs) {
            this.liarCount = liarCount;
            this.minorIntervalMs = minorIntervalMs;
        }
    }

    /** The group's other replicas. */
    public interface Followers {
        /** Passes each follower's ID and {@link SurveyResponder#answerSurvey answer} to {@code onScore}, in a later event. */
        void sendSurvey(Survey survey, ObjIntConsumer<String> onScore);

        void transferLeadership(String replicaId, String reason);

        /** Has a follower relay the sessions of the children other than {@code reachedChildren}. It is repeated while it applies. */
        void startRelay(String replicaId, Set<String> reachedChildren);

        /** Ends the relayed sessions of {@code reachedChildren}, if they have any. */
        void stopRelay(Set<String> reachedChildren);
    }

    private final Supplier<PeerLinks> linkSource;
    private final Downstream downstream;
    private final Followers followers;
    private @Nullable Term term;

    /** Counts only while this replica leads. */
    private long tick;

    private long nextMinorTick;
    private long minTermTicks;
    private int maxScore;

    public HandoverPolicy(Supplier<PeerLinks> linkSource, Downstream downstream, Followers followers) {
        this.linkSource = linkSource;
        this.downstream = downstream;
        this.followers = followers;
    }

    /** Must be called every {@link #TICK_INTERVAL_MS} while this replica leads term {@code termNumber}. */
    public void tick(long termNumber) {
        tick++;
        if (term == null || term.number != termNumber) {
            term = new Term(termNumber);
        }
        term.advance();
    }

    /** Must be called regularly while this replica follows, to tell lost connections from those that are yet to come. */
    public void recordFollowerLinks() {
        if (new Reachability(linkSource.get().downlinks().size(), true).getScore() > maxScore) {
            maxScore = Math.max(maxScore, computeConnectedScore());
        }
    }

    private int computeConnectedScore() {
        return linkSource.get().computeReachability(link -> true).getScore();
    }

    static int toTicks(long durationMs) {
        return (int) (durationMs / TICK_INTERVAL_MS);
    }

    private final class Term {
        private final long number;
        private final long startTick = tick;
        private final LinkMonitor monitor = new LinkMonitor();
        private Reachability reachability = new Reachability(0, false);

        /** The reachability that the survey is for. A liar's return does not raise it at once. */
        private Reachability baseline = reachability;

        private long baselineTick = tick - FLAP_TICKS;
        private long lossTick = computeConnectedScore() < maxScore ? tick : tick - RECENT_LOSS_TICKS;
        private Survey survey;
        private boolean isSurveyDue = true;

        /** The best follower in the present survey, if it has reached the survey's minimum. */
        private @Nullable String candidateId;

        private int candidateScore;

        /** Since when every survey has had a candidate; -1 if the last had none. */
        private long candidateTick = -1;

        /** The surveys since {@link #candidateTick} that have ended with a candidate. */
        private int confirmingSurveyCount;

        Term(long number) {
            this.number = number;
            survey = new Survey(number, tick, getMajorScore());
        }

        void advance() {
            Reachability previous = reachability;
            reachability = monitor.checkLinks(linkSource.get());
            if (reachability.getScore() < baseline.getScore()) {
                lossTick = tick;
            }
            if (reachability.downstreamCount() > previous.downstreamCount()) {
                followers.stopRelay(monitor.listReachedPeers(linkSource.get()));
            }
            if (updateBaseline()) {
                candidateId = null;
                startSurvey();
            } else if (candidateId != null && isConfirmed()) {
                useCandidate(candidateId);
                candidateId = null;
                startSurvey();
            } else if (tick - survey.id() >= SURVEY_TICKS) {
                startSurvey();
            }
            if (isSurveyDue) {
                sendSurvey();
            }
        }

        private void sendSurvey() {
            isSurveyDue = false;
            Survey sent = survey;
            followers.sendSurvey(sent, (replicaId, score) -> recordScore(sent, replicaId, score));
        }

        /** Returns whether the survey is obsolete. One child that connects and disconnects must not restart each survey. */
        private boolean updateBaseline() {
            int gainedCount = reachability.downstreamCount() - baseline.downstreamCount();
            boolean isObsolete = gainedCount < 0
                    || gainedCount > downstream.liarCount
                    || reachability.hasParent() != baseline.hasParent();
            if (isObsolete || gainedCount == 0 || tick - baselineTick >= FLAP_TICKS) {
                baseline = reachability;
                baselineTick = tick;
            }
            return isObsolete;
        }

        private void startSurvey() {
            if (candidateId == null) {
                candidateTick = -1;
            }
            confirmingSurveyCount = candidateId == null ? 0 : confirmingSurveyCount + 1;
            boolean allowsMinorGain = !hasRecentLoss() && tick >= nextMinorTick;
            int minScore = allowsMinorGain ? reachability.getScore() + 1 : getMajorScore();
            survey = downstream.liarCount == 0
                    ? new Survey(number, tick, minScore)
                    : new Survey(
                            number, tick, minScore, getScoreWithoutLiar(), monitor.listReachedPeers(linkSource.get()));
            candidateId = null;
            candidateScore = survey.minScore() - 1;
            isSurveyDue = true;
        }

        private void recordScore(Survey answered, String replicaId, int score) {
            if (!answered.equals(survey) || score == Survey.DECLINED) {
                return;
            }
            // The follower's score rises as its pings are answered.
            isSurveyDue = true;
            if (score > candidateScore) {
                candidateId = replicaId;
                candidateScore = score;
                candidateTick = candidateTick < 0 ? tick : candidateTick;
                if (!hasEnoughSurveys() && survey.id() != tick) {
                    startSurvey();
                    sendSurvey();
                }
            }
        }

        /** Counts the present survey, which must have a candidate. */
        private boolean hasEnoughSurveys() {
            return confirmingSurveyCount + 1 >= MIN_CONFIRMING_SURVEY_COUNT;
        }

        private boolean isConfirmed() {
            return hasEnoughSurveys()
                    && tick - startTick >= minTermTicks
                    && tick - candidateTick >= (hasRecentLoss() ? FAST_CONFIRMATION_TICKS : SLOW_CONFIRMATION_TICKS);
        }

        private boolean hasRecentLoss() {
            return tick - lossTick < RECENT_LOSS_TICKS;
        }

        /** Returns the least score that is half as high again as the leader's, or as it would be without a liar. */
        private int getMajorScore() {
            int score = reachability.getScore();
            return Math.max(score + (score + 1) / 2, getScoreWithoutLiar() + 1);
        }

        private int getScoreWithoutLiar() {
            return new Reachability(reachability.downstreamCount() + downstream.liarCount, reachability.hasParent())
                    .getScore();
        }

        /** A gain that one lying child explains deposes nobody. */
        private void useCandidate(String replicaId) {
            if (candidateScore == survey.relayScore() || candidateScore == getScoreWithoutLiar()) {
                followers.startRelay(replicaId, monitor.listReachedPeers(linkSource.get()));
            } else if (candidateScore > reachability.getScore()) {
                transferLeadership(replicaId);
            }
        }

        private void transferLeadership(String replicaId) {
            if (candidateScore < getMajorScore()) {
                nextMinorTick = tick + toTicks(downstream.minorIntervalMs);
            }
            boolean wasShort = lossTick - startTick < SHORT_TERM_TICKS;
            minTermTicks = wasShort ? Math.min(Math.max(2 * minTermTicks, SHORT_TERM_TICKS), MAX_MIN_TERM_TICKS) : 0;
            followers.transferLeadership(
                    replicaId,
                    "this replica reaches %d %s and %s, which scores %d against %d"
                            .formatted(
                                    reachability.downstreamCount(),
                                    downstream.name().toLowerCase(Locale.ROOT),
                                    reachability.hasParent() ? "the parent" : "not the parent",
                                    reachability.getScore(),
                                    candidateScore));
        }
    }
}
