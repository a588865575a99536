package io.bulkhead.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.bulkhead.agreement.Agreement;
import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.EncodedWrites;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.replay.Ordering;
import io.bulkhead.replication.Write;
import io.bulkhead.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Steps a parent replica's {@link Agreement}, on the one I/O thread of its connections to the other replicas. Handing each
 * message to another thread and back would cost more than the protocol does.
 */
final class AgreementLoop implements Ordering, Executor {
    private static final Logger LOG = LoggerFactory.getLogger(AgreementLoop.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    private final CountDownLatch stopped = new CountDownLatch(1);
    private final Queue<Runnable> calls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isStepQueued = new AtomicBoolean();
    private final Transport transport;
    private final Executor thread;
    private final Consumer<Throwable> onDeath;
    private final Executor encoder;
    private final Consumer<HashedInput> verifier;
    private long timerDueNs;
    private boolean isTimerSet;
    private volatile boolean needsPromptStep;
    private volatile @Nullable Agreement agreement;
    private volatile AgreementStatus status =
            new AgreementStatus(AgreementStatus.Role.RECOVERING, 0, 0, -1, 0, 0, 0, 0, Map.of());
    private volatile long steppedNs = System.nanoTime();
    private volatile boolean isStopped;

    /**
     * @param transport has one I/O thread
     * @param encoder serializes the appends, in order
     * @param verifier runs on the thread that submits an input to the leader, which must check every signature
     * @param onDeath runs when a call or a step throws
     */
    AgreementLoop(Transport transport, Executor encoder, Consumer<HashedInput> verifier, Consumer<Throwable> onDeath) {
        this.verifier = verifier;
        this.transport = transport;
        this.encoder = encoder;
        this.onDeath = onDeath;
        thread = transport.createExecutor();
    }

    void start(Agreement started) {
        agreement = started;
        thread.execute(this::runStep);
    }

    /** Waits for the agreement's last write, unless the replica has failed. */
    void shutDown() {
        if (agreement != null) {
            execute(() -> getAgreement().shutDown());
            if (!Uninterruptibles.awaitUninterruptibly(stopped, SHUTDOWN_TIMEOUT)) {
                LOG.warn(
                        "The last write took more than {} s, so the next start may need all three peers",
                        SHUTDOWN_TIMEOUT.toSeconds());
            }
        }
        isStopped = true;
    }

    AgreementStatus getStatus() {
        return status;
    }

    long getStepAgeNs() {
        return System.nanoTime() - steppedNs;
    }

    /** Must be called on this thread. */
    Agreement getAgreement() {
        return Objects.requireNonNull(agreement);
    }

    @Override
    public void execute(Runnable call) {
        if (!isStopped) {
            calls.add(call);
            queueStep();
        }
    }

    @Override
    public void submit(HashedInput input) {
        if (status.role() == AgreementStatus.Role.LEADER) {
            verifier.accept(input);
        }
        if (!isStopped) {
            calls.add(() -> getAgreement().submit(input));
            if (needsPromptStep) {
                queueStep();
            }
        }
    }

    @Override
    public void publish(HashedInput input) {
        execute(() -> getAgreement().publish(input));
    }

    @Override
    public void append(long generation, List<Write> writes) {
        encoder.execute(() -> {
            EncodedWrites encoded = new EncodedWrites(writes);
            execute(() -> getAgreement().append(generation, encoded));
        });
    }

    @Override
    public void stopExecuting(long generation, String reason) {
        execute(() -> getAgreement().stopExecuting(generation, reason));
    }

    @Override
    public void suspectLeader(int replica, String reason) {
        execute(() -> getAgreement().suspectLeader(replica, reason));
    }

    @Override
    public void requestStep() {
        if (status.role() == AgreementStatus.Role.LEADER) {
            queueStep();
        }
    }

    private void queueStep() {
        if (isStepQueued.compareAndSet(false, true)) {
            thread.execute(this::runStep);
        }
    }

    private void runStep() {
        isStepQueued.set(false);
        Agreement current = agreement;
        if (current == null || isStopped) {
            return;
        }
        try {
            for (int count = calls.size(); count > 0; count--) {
                calls.remove().run();
            }
            steppedNs = System.nanoTime();
            setTimer(steppedNs + current.step(steppedNs, System.currentTimeMillis()));
            status = current.getStatus();
            if (current.isShutDown()) {
                stopped.countDown();
            }
            needsPromptStep = current.isWaitingForInput();
            if (needsPromptStep && !calls.isEmpty()) {
                queueStep();
            }
        } catch (RuntimeException | Error e) {
            isStopped = true;
            stopped.countDown();
            onDeath.accept(e);
        }
    }

    /** An earlier timer is left as it is: a needless step costs less than a change of the timer. */
    private void setTimer(long dueNs) {
        if (isTimerSet && timerDueNs - dueNs <= 0) {
            return;
        }
        isTimerSet = true;
        timerDueNs = dueNs;
        transport.schedule(dueNs - System.nanoTime(), () -> {
            if (timerDueNs == dueNs) {
                isTimerSet = false;
                queueStep();
            }
        });
    }
}
