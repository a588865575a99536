package io.bulkhead.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.leadership.SurveyResponder;
import io.bulkhead.protocol.RelayRequest;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.ReplicaListener;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Survey;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a controller when the replica is elected, and discards it when the term ends. */
final class Leadership implements ReplicaListener {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    /** A term whose controller is running. {@code log} stays usable after {@link #stopController}. */
    record Term(LeaderLog log, ByteString inventory, TermEnvironment environment) {}

    private final Tier tier;
    private final SurveyResponder surveyResponder;
    private final StoredInventory inventory;
    private final ControllerLoop loop;
    private final Executor workers;
    private final Consumer<Throwable> onFailure;
    private volatile @Nullable Term term;
    private @Nullable Controller controller;
    private long electionCount;

    Leadership(
            Tier tier,
            StoredInventory inventory,
            ControllerLoop loop,
            Executor workers,
            Consumer<Throwable> onFailure) {
        this.tier = tier;
        surveyResponder = new SurveyResponder(tier::getLinks);
        this.inventory = inventory;
        this.loop = loop;
        this.workers = workers;
        this.onFailure = onFailure;
    }

    @Nullable
    Term getTerm() {
        return term;
    }

    /** Returns the number of the term that this replica leads, or 0. Thread-safe. */
    long getTermNumber() {
        Term current = term;
        return current == null ? 0 : current.log.getTerm();
    }

    @Override
    public void onElected(LeaderLog log, StoreContents contents) {
        long startNs = System.nanoTime();
        electionCount++;
        try {
            StoredInventory.Contents prepared = inventory.prepareContents(contents, log);
            Term newTerm = new Term(log, prepared.inventory(), new TermEnvironment(log, loop, workers));
            term = newTerm;
            controller = tier.startTerm(newTerm.inventory, prepared.store(), newTerm.environment);
        } catch (InvalidProtocolBufferException e) {
            onFailed(e);
            return;
        }
        loop.setController(controller);
        long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        LOG.info("Leading term {}; the controller took {} ms to build", log.getTerm(), durationMs);
    }

    /** Takes the inventory that this follower has applied, as an encoded value of the store. */
    void followInventory(ByteString stored) {
        try {
            tier.followInventory(inventory.selectNewest(stored));
        } catch (InvalidProtocolBufferException e) {
            onFailed(e);
        }
    }

    @Override
    public void onDeposed() {
        stopController();
    }

    @Override
    public int answerSurvey(Survey survey) {
        return surveyResponder.answerSurvey(survey);
    }

    @Override
    public ByteString answerCall(ByteString request) throws IOException {
        return tier instanceof RegionTier region
                ? region.relayServer.answerPoll(RelayRequest.parseFrom(request))
                : ReplicaListener.super.answerCall(request);
    }

    @Override
    public void onFailed(Exception cause) {
        stopController();
        onFailure.accept(cause);
    }

    /** Discards the controller, as a crash would. A caller that still leads must then step down. */
    void stopController() {
        Term ended = term;
        if (ended != null) {
            ended.environment.end();
            term = null;
            controller = null;
            loop.setController(null);
            tier.endTerm();
            LOG.info("Stopped leading term {}", ended.log.getTerm());
        }
    }

    void collectMetrics(ObjDoubleConsumer<String> collector) {
        collector.accept("bulkhead_elections_won_total", (double) electionCount);
        tier.collectMetrics(collector);
        if (controller != null) {
            controller.collectMetrics(collector);
        }
    }
}
