package io.bulkhead.simulator.agreement;

import static io.bulkhead.simulator.runtime.Scheduler.MICROSECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.agreement.Agreement;
import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.DiskWrite;
import io.bulkhead.agreement.Effects;
import io.bulkhead.agreement.EncodedWrites;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.IndexedDisk;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.replay.Ordering;
import io.bulkhead.replication.Write;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.function.Consumer;

/** One running {@link Agreement} with its application. An honest process has one, and a compromised one has two. */
public final class Instance implements Ordering, Effects {
    /** Small, so that short runs compact their stores. */
    private static final long MIN_CHAIN_BYTES = 8 << 10;

    private static final double SLOW_WRITE_PROBABILITY = 0.02;

    private final ReplicaProcess process;
    private final Scheduler scheduler;
    private final ReplicaDisk disk;
    private final Agreement agreement;
    private long inputDelayNs;
    private long writeDelayNs;
    private final HistoryChecker.Recorder recorder;
    private final long clockOffsetNs;
    private final long wallClockOffsetMs;
    private long stepDueNs = Long.MAX_VALUE;
    private long busyUntilNs;

    Instance(ReplicaProcess process, ReplicaDisk disk, long incarnation) {
        this.process = process;
        this.disk = disk;
        ReplicaGroup group = process.getGroup();
        scheduler = group.getScheduler();
        clockOffsetNs = scheduler.getRandom().nextLong();
        wallClockOffsetMs = scheduler.getRandom().nextLong(60_000);
        recorder = group.getChecker().createRecorder(process);
        agreement = new Agreement(
                process.getIndex(),
                new IndexedDisk(disk.readContents()),
                group.createKeyring(
                        process.getIndex(),
                        () -> busyUntilNs = Math.max(busyUntilNs, scheduler.getNowNs()) + group.getInputCheckNs()),
                this,
                recorder,
                incarnation,
                new Agreement.Settings("", MIN_CHAIN_BYTES));
    }

    void start(Application application) {
        recorder.setApplication(application);
        requestStep();
    }

    public ReplicaProcess getProcess() {
        return process;
    }

    public AgreementStatus getStatus() {
        return agreement.getStatus();
    }

    public void setInputDelay(long delayNs) {
        inputDelayNs = delayNs;
    }

    void setWriteDelay(long delayNs) {
        writeDelayNs = delayNs;
    }

    @Override
    public void submit(HashedInput input) {
        if (process.getAdversary().admitsInput(input.getInput())) {
            process.getHost().schedule(inputDelayNs, () -> {
                agreement.submit(input);
                if (agreement.isWaitingForInput()) {
                    requestStep();
                }
            });
        }
    }

    @Override
    public void publish(HashedInput input) {
        runCall(() -> agreement.publish(input));
    }

    @Override
    public void append(long generation, List<Write> writes) {
        runCall(() -> agreement.append(
                generation,
                new EncodedWrites(
                        recorder.markAppend(generation, process.getAdversary().alterWrites(writes)))));
    }

    /** No simulated application has a reason for this, apart from an exception. */
    @Override
    public void stopExecuting(long generation, String reason) {
        if (process.isHonest()) {
            throw new AssertionError(process + " stopped executing generation " + generation + ": " + reason);
        }
        runCall(() -> agreement.stopExecuting(generation, reason));
    }

    @Override
    public void suspectLeader(int replica, String reason) {
        runCall(() -> agreement.suspectLeader(replica, reason));
    }

    @Override
    public void requestStep() {
        scheduleStep(scheduler.getRandom().nextLong(10 * MICROSECOND_NS, 500 * MICROSECOND_NS));
    }

    @Override
    public void send(int replica, ReplicaMessage message) {
        process.getAdversary().routeMessage(this, replica, message);
    }

    /** A crash may come between a write and its confirmation. */
    @Override
    public void write(DiskWrite write) {
        long maxDelayMs = scheduler.drawChance(SLOW_WRITE_PROBABILITY) ? 60 : 3;
        long delayNs = writeDelayNs + scheduler.drawDuration(MILLISECOND_NS / 10, maxDelayMs * MILLISECOND_NS);
        process.getHost().schedule(delayNs, () -> {
            disk.applyWrite(write);
            process.getHost().schedule(MILLISECOND_NS / 10, () -> call(Agreement::onWritten));
        });
    }

    /** Must not be called from within a step. */
    void call(Consumer<Agreement> event) {
        event.accept(agreement);
        requestStep();
    }

    private void runCall(Runnable call) {
        process.getHost().schedule(0, () -> {
            call.run();
            requestStep();
        });
    }

    private void scheduleStep(long delayNs) {
        long dueNs = Math.max(scheduler.getNowNs() + delayNs, busyUntilNs);
        if (dueNs < stepDueNs) {
            stepDueNs = dueNs;
            process.getHost().schedule(dueNs - scheduler.getNowNs(), () -> {
                if (stepDueNs == dueNs) {
                    runStep();
                }
            });
        }
    }

    private void runStep() {
        stepDueNs = Long.MAX_VALUE;
        long nowNs = scheduler.getNowNs();
        scheduleStep(agreement.step(nowNs + clockOffsetNs, nowNs / MILLISECOND_NS + wallClockOffsetMs));
        recorder.checkStatus(agreement.getStatus());
    }
}
