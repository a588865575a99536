package io.bulkhead.controller.leadership;

import io.bulkhead.protocol.ControlLink;
import io.bulkhead.replication.Survey;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the leader what this follower reaches. A follower sends pings only when the leader asks. */
public final class SurveyResponder {
    private final Supplier<PeerLinks> linkSource;
    private final LinkedHashMap<ControlLink, Long> receiveCountsAtPing = new LinkedHashMap<>();

    /** Those pinged in the present survey. The answer to an earlier ping may be as old as the leader's last. */
    private final Set<ControlLink> surveyedLinks = new HashSet<>();

    private @Nullable Survey currentSurvey;

    public SurveyResponder(Supplier<PeerLinks> linkSource) {
        this.linkSource = linkSource;
    }

    /** Returns the score of the links that have answered since {@code survey} first came, or {@link Survey#DECLINED}. */
    public int answerSurvey(Survey survey) {
        PeerLinks links = linkSource.get();
        if (!survey.equals(currentSurvey)) {
            if (computeScore(links, survey) < survey.minScore()) {
                return Survey.DECLINED;
            }
            currentSurvey = survey;
            receiveCountsAtPing.keySet().retainAll(links.streamAll().collect(Collectors.toSet()));
            surveyedLinks.clear();
        }
        links.streamAll()
                .filter(this::hasNoPendingPing)
                .filter(surveyedLinks::add)
                .forEach(link -> {
                    receiveCountsAtPing.put(link, link.getReceiveCount());
                    link.sendPing();
                });
        return computeScore(links, survey);
    }

    /** A child that answers only the leader must not cancel out one that only this follower reaches. */
    private int computeScore(PeerLinks links, Survey survey) {
        int score = links.computeReachability(this::hasNoPendingPing).getScore();
        boolean offersRelay = score < survey.minScore()
                && survey.relayScore() > 0
                && links.downlinks().stream()
                        .anyMatch(link -> hasNoPendingPing(link)
                                && !survey.reachedChildren().contains(link.getPeerName()));
        return offersRelay ? survey.relayScore() : score;
    }

    private boolean hasNoPendingPing(ControlLink link) {
        return receiveCountsAtPing.getOrDefault(link, -1L) != link.getReceiveCount();
    }
}
