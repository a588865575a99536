package io.bulkhead.node;

import com.google.common.collect.Queues;
import io.bulkhead.agreement.Agreement;
import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.EncodedWrites;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.replay.Ordering;
import io.bulkhead.replication.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The thread of a parent replica's {@link Agreement}. It runs the calls that are waiting, steps once, and repeats. */
final class AgreementLoop implements Ordering, Executor {
    private final BlockingQueue<Runnable> calls = new LinkedBlockingQueue<>();
    private final Thread thread = new Thread(this::runLoop, "agreement");
    private final Executor encoder;
    private @Nullable Agreement agreement;
    private volatile AgreementStatus status = new AgreementStatus(AgreementStatus.Role.RECOVERING, 0, 0, -1, 0, 0, 0);
    private volatile long steppedNs = System.nanoTime();
    private volatile boolean isStopped;

    /**
     * @param encoder serializes the appends, in order
     * @param onDeath runs when the thread ends for any reason but {@link #stop}
     */
    AgreementLoop(Executor encoder, Consumer<Throwable> onDeath) {
        this.encoder = encoder;
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((unused, cause) -> onDeath.accept(cause));
    }

    void start(Agreement started) {
        agreement = started;
        thread.start();
    }

    void stop() {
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
        }
    }

    @Override
    public void submit(HashedInput input) {
        execute(() -> getAgreement().submit(input));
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
        execute(() -> {});
    }

    private void runLoop() {
        List<Runnable> batch = new ArrayList<>();
        while (!isStopped) {
            calls.drainTo(batch);
            batch.forEach(Runnable::run);
            batch.clear();
            steppedNs = System.nanoTime();
            long waitNs = getAgreement().step(steppedNs, System.currentTimeMillis());
            status = getAgreement().getStatus();
            Queues.drainUninterruptibly(calls, batch, 1, waitNs, TimeUnit.NANOSECONDS);
        }
    }
}
