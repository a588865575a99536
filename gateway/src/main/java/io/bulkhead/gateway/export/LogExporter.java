package io.bulkhead.gateway.export;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.gateway.alarm.AlarmView;
import io.bulkhead.gateway.alarm.GatewayFaults;
import io.bulkhead.gateway.resource.AuditEntry;
import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AlarmEvent;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.ExportPage;
import io.bulkhead.protocol.ReadExport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies one of the parent's logs to one destination, on its own thread, so that no backlog delays another log. */
final class LogExporter implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(LogExporter.class);
    private static final String FAULT_KIND = "export_failed";
    private static final long POLL_INTERVAL_MS = 1_000;
    private static final long MIN_RETRY_DELAY_MS = 250;
    private static final long MAX_RETRY_DELAY_MS = 8_000;

    /** The sum of the first five retry delays. */
    private static final long FAULT_DELAY_NS = 7_750_000_000L;

    /** Twice such a batch is still well within a destination's timeout. */
    private static final long FAST_BATCH_NS = 2_000_000_000L;

    /** Longer than a change of the parent's leader. */
    private static final long PARENT_LOSS_DELAY_NS = 15_000_000_000L;

    /** The present elements of a condition say little about an older event. */
    private static final long MAX_DESCRIBED_AGE_MS = 30_000;

    private final String name;
    private final ReadExport.Log log;
    private final Destination destination;
    private final ExportSource source;
    private final GatewayFaults faults;
    private final String gatewayName;
    private final Path positionFile;
    private ExportPosition position = ExportPosition.START;
    private boolean hasSentParentLoss;
    private int batchSize;

    LogExporter(
            String exportName,
            ReadExport.Log log,
            Destination destination,
            ExportSource source,
            GatewayFaults faults,
            String gatewayName,
            Path directory) {
        name = exportName + "-" + EnumNames.formatName(log);
        this.log = log;
        this.destination = destination;
        this.source = source;
        this.faults = faults;
        this.gatewayName = gatewayName;
        positionFile = directory.resolve("export-" + name + ".position");
        batchSize = destination.getMaxBatchSize();
    }

    @Override
    public void run() {
        readPosition();
        long answeredNs = System.nanoTime();
        try {
            while (!Thread.currentThread().isInterrupted()) {
                boolean hasMore = false;
                try {
                    ExportPage page = source.readPage(log, position.sequence());
                    clearParentLoss();
                    hasMore = exportPage(page);
                    answeredNs = System.nanoTime();
                } catch (ExecutionException e) {
                    if (log == ReadExport.Log.ALARMS && System.nanoTime() - answeredNs > PARENT_LOSS_DELAY_NS) {
                        raiseParentLoss();
                    }
                } catch (InvalidProtocolBufferException | RuntimeException e) {
                    faults.setFault(FAULT_KIND, name, "cannot read the log: " + e);
                }
                Thread.sleep(hasMore ? 0 : POLL_INTERVAL_MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the position has changed. */
    private boolean exportPage(ExportPage page)
            throws InvalidProtocolBufferException, ExecutionException, InterruptedException {
        if (!position.isContinuedBy(page)) {
            savePosition(position.rewind());
            return true;
        }
        if (page.getEntriesCount() == 0) {
            return false;
        }
        List<List<ExportEvent>> eventsByRecord = log == ReadExport.Log.AUDIT ? decodeAudit(page) : decodeAlarms(page);
        List<ExportEvent> events = new ArrayList<>();
        ExportPosition next = position;
        for (int index = 0; index < page.getEntriesCount(); index++) {
            AuditPage.Entry entry = page.getEntries(index);
            List<ExportEvent> recordEvents = eventsByRecord.get(index);
            long timeMs = Instant.parse(recordEvents.get(0).time()).toEpochMilli();
            if (timeMs < next.minTimeMs()) {
                next = next.skipRecord(entry);
                continue;
            }
            if (next.expectedSequence() != 0 && entry.getSequence() > next.expectedSequence()) {
                events.add(ExportEvent.forGap(
                        EnumNames.formatName(log), next.expectedSequence(), entry.getSequence(), timeMs, gatewayName));
            }
            events.addAll(recordEvents);
            next = next.passRecord(entry, timeMs, recordEvents.size());
        }
        sendUntilConfirmed(events);
        savePosition(next);
        return true;
    }

    private List<List<ExportEvent>> decodeAudit(ExportPage page) throws InvalidProtocolBufferException {
        List<List<ExportEvent>> eventsByRecord = new ArrayList<>();
        for (AuditPage.Entry entry : page.getEntriesList()) {
            AuditRecord record = AuditRecord.parseFrom(entry.getRecord());
            eventsByRecord.add(IntStream.range(0, record.getItemsCount())
                    .mapToObj(index -> AuditEntry.create(entry.getSequence() + index, record, record.getItems(index)))
                    .map(item -> ExportEvent.forAudit(item, gatewayName))
                    .toList());
        }
        return eventsByRecord;
    }

    private List<List<ExportEvent>> decodeAlarms(ExportPage page)
            throws InvalidProtocolBufferException, ExecutionException, InterruptedException {
        List<AlarmEvent> events = new ArrayList<>();
        for (AuditPage.Entry entry : page.getEntriesList()) {
            events.add(AlarmEvent.parseFrom(entry.getRecord()));
        }
        long minTimeMs = System.currentTimeMillis() - MAX_DESCRIBED_AGE_MS;
        Predicate<AlarmEvent> isRecent = event -> event.getTimeMs() >= minTimeMs;
        Iterator<AlarmView> recentViews = source.describeAlarms(events.stream()
                        .filter(isRecent)
                        .map(AlarmEvent::getAlarm)
                        .toList())
                .iterator();
        List<List<ExportEvent>> eventsByRecord = new ArrayList<>();
        for (AlarmEvent event : events) {
            AlarmView view = isRecent.test(event) ? recentViews.next() : AlarmView.create(event.getAlarm(), List.of());
            long sequence = page.getEntries(eventsByRecord.size()).getSequence();
            eventsByRecord.add(List.of(ExportEvent.forAlarm("alarm-" + sequence, event, gatewayName, view)));
        }
        return eventsByRecord;
    }

    /** The parent cannot raise this alarm. The position is saved first, so that a crash still leads to its clearing. */
    private void raiseParentLoss() throws InterruptedException {
        if (position.parentLostAtMs() == 0) {
            savePosition(position.withParentLostAtMs(System.currentTimeMillis()));
        }
        if (!hasSentParentLoss) {
            sendParentLoss(AlarmEvent.Type.RAISED, position.parentLostAtMs());
            hasSentParentLoss = true;
        }
    }

    private void clearParentLoss() throws InterruptedException {
        if (position.parentLostAtMs() != 0) {
            sendParentLoss(AlarmEvent.Type.CLEARED, System.currentTimeMillis());
            savePosition(position.withParentLostAtMs(0));
            hasSentParentLoss = false;
        }
    }

    private void sendParentLoss(AlarmEvent.Type type, long timeMs) throws InterruptedException {
        AlarmRecord alarm = AlarmRecord.newBuilder()
                .setKind("parent_unreachable")
                .setSubject(gatewayName)
                .setDetail("the parent group does not answer this gateway, which therefore exports no other alarm")
                .setRaisedAtMs(position.parentLostAtMs())
                .setClearedAtMs(type == AlarmEvent.Type.CLEARED ? timeMs : 0)
                .build();
        AlarmEvent event =
                AlarmEvent.newBuilder().setType(type).setTimeMs(timeMs).build();
        sendUntilConfirmed(
                List.of(ExportEvent.forAlarm(gatewayName, event, gatewayName, AlarmView.create(alarm, List.of()))));
    }

    private void sendUntilConfirmed(List<ExportEvent> events) throws InterruptedException {
        for (int index = 0; index < events.size(); ) {
            index += sendFirstBatch(events.subList(index, events.size()));
        }
    }

    /**
     * Returns how many of {@code events} the destination has confirmed, which is at least 1. A failure halves the batch,
     * since a slow destination may never finish it before the timeout.
     */
    private int sendFirstBatch(List<ExportEvent> events) throws InterruptedException {
        long firstAttemptNs = System.nanoTime();
        for (long delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
            int count = Math.min(batchSize, events.size());
            long attemptNs = System.nanoTime();
            try {
                destination.sendEvents(events.subList(0, count));
                faults.clearFault(FAULT_KIND, name);
                if (count == batchSize && System.nanoTime() - attemptNs < FAST_BATCH_NS) {
                    batchSize = Math.min(2 * batchSize, destination.getMaxBatchSize());
                }
                return count;
            } catch (IOException e) {
                batchSize = Math.max(1, count / 2);
                // A short failure raises no alarm, whose own events would have to be sent too.
                if (System.nanoTime() - firstAttemptNs >= FAULT_DELAY_NS) {
                    faults.setFault(FAULT_KIND, name, "the destination confirms no event: " + e);
                }
            }
            Thread.sleep(delayMs);
        }
    }

    private void readPosition() {
        try {
            if (Files.exists(positionFile)) {
                position = JsonFiles.read(positionFile, ExportPosition.class);
            }
        } catch (IOException e) {
            LOG.warn("Export {} starts again with the oldest record: {}", name, e.getMessage());
        }
    }

    private void savePosition(ExportPosition next) {
        position = next;
        try {
            JsonFiles.write(positionFile, next);
        } catch (IOException e) {
            LOG.warn("Export {} will repeat records after a restart: {}", name, e.toString());
        }
    }
}
