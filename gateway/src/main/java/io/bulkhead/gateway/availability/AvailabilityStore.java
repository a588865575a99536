package io.bulkhead.gateway.availability;

import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The timelines and the observed intervals, in one SQLite file. Only one thread at a time may use it. */
final class AvailabilityStore implements AutoCloseable {
    static final int MAX_DELETED_FLOW_COUNT = 100_000;
    private static final int MAX_INTERVAL_COUNT = 100_000;
    private static final int FORMAT_VERSION = 1;

    record Observation(String id, Transition transition) {}

    /**
     * @param isComplete {@code observations} has every flow, so any other was deleted before the first interval
     * @param intervals in order. The first may extend the last stored one, whose start it then has
     */
    record Batch(List<Observation> observations, boolean isComplete, List<Coverage.Interval> intervals) {}

    private final Connection connection;

    AvailabilityStore(Path file) throws SQLException, IOException {
        if (!Files.exists(file)) {
            // SQLite gives its other files the same mode.
            PrivateFiles.write(file, new byte[0]);
        }
        connection = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
        try (Statement statement = connection.createStatement()) {
            if (readLong("PRAGMA user_version") > FORMAT_VERSION) {
                throw new SQLException("a later release wrote " + file);
            }
            // A power loss may undo the last commits, whose time is then unknown.
            statement.executeUpdate("""
                    PRAGMA journal_mode = WAL;
                    PRAGMA synchronous = NORMAL;
                    PRAGMA journal_size_limit = 8388608;
                    PRAGMA temp_store = MEMORY;
                    CREATE TABLE IF NOT EXISTS timeline (id TEXT PRIMARY KEY, deleted_at_ms INTEGER, transitions BLOB NOT NULL) WITHOUT ROWID;
                    CREATE INDEX IF NOT EXISTS deletion ON timeline (deleted_at_ms) WHERE deleted_at_ms IS NOT NULL;
                    CREATE TABLE IF NOT EXISTS coverage (start_ms INTEGER PRIMARY KEY, end_ms INTEGER NOT NULL);
                    PRAGMA user_version = %d;""".formatted(FORMAT_VERSION));
            connection.setAutoCommit(false);
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** Is atomic, and changes nothing about a time that is already observed. After a failure, close the store. */
    void writeBatch(Batch batch) throws SQLException, IOException {
        long lastStartMs = readLong("SELECT max(start_ms) FROM coverage");
        long lastEndMs = readLong("SELECT end_ms FROM coverage WHERE start_ms = " + lastStartMs);
        Map<String, List<Transition>> transitionsById = new TreeMap<>();
        batch.observations()
                .forEach(observation -> transitionsById
                        .computeIfAbsent(observation.id(), unused -> new ArrayList<>(1))
                        .add(observation.transition()));
        if (batch.isComplete()) {
            long gapEndMs = batch.intervals().get(0).startMs();
            addMissedDeletions(transitionsById, gapEndMs);
        }
        if (writeTimelines(transitionsById, lastEndMs)) {
            deleteOldestRows("timeline", "id", "deleted_at_ms", MAX_DELETED_FLOW_COUNT);
        }
        try (PreparedStatement insert = connection.prepareStatement("INSERT OR REPLACE INTO coverage VALUES (?, ?)")) {
            for (Coverage.Interval interval : batch.intervals()) {
                // The parent's clock may have been set back.
                if (interval.endMs() > lastEndMs) {
                    boolean isExtension = interval.startMs() == lastStartMs;
                    insert.setLong(1, isExtension ? lastStartMs : Math.max(interval.startMs(), lastEndMs));
                    insert.setLong(2, interval.endMs());
                    insert.executeUpdate();
                }
            }
        }
        if (readLong("SELECT max(start_ms) FROM coverage") != lastStartMs) {
            deleteOldestRows("coverage", "start_ms", "start_ms", MAX_INTERVAL_COUNT);
        }
        connection.commit();
    }

    /** Returns null if the flow has no timeline. */
    @Nullable
    Availability readFlow(String id, long fromMs, long toMs) throws SQLException, IOException {
        try (PreparedStatement select = prepareSelect()) {
            Timeline timeline = readTimeline(select, id);
            return timeline.getTransitions().isEmpty()
                    ? null
                    : Availability.compute(id, timeline, readCoverage(), fromMs, toMs);
        }
    }

    /** Passes on the flows that {@code idFilter} accepts and that were in service in the period, in order of ID. */
    void scanFlows(Predicate<String> idFilter, long fromMs, long toMs, Consumer<Availability> consumer)
            throws SQLException, IOException {
        Coverage coverage = readCoverage();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT id, transitions FROM timeline ORDER BY id")) {
            while (rows.next()) {
                String id = rows.getString(1);
                if (idFilter.test(id)) {
                    Availability flow =
                            Availability.compute(id, Timeline.decode(rows.getBytes(2)), coverage, fromMs, toMs);
                    if (flow.wasInService()) {
                        consumer.accept(flow);
                    }
                }
            }
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private void addMissedDeletions(Map<String, List<Transition>> transitionsById, long timeMs) throws SQLException {
        List<Transition> deletion = List.of(new Transition(timeMs, ServiceState.ABSENT, 0, false));
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT id FROM timeline WHERE deleted_at_ms IS NULL")) {
            while (rows.next()) {
                transitionsById.putIfAbsent(rows.getString(1), deletion);
            }
        }
    }

    /** Returns whether a flow was deleted. */
    private boolean writeTimelines(Map<String, List<Transition>> transitionsById, long minTimeMs)
            throws SQLException, IOException {
        boolean hasDeletion = false;
        try (PreparedStatement select = prepareSelect();
                PreparedStatement insert =
                        connection.prepareStatement("INSERT OR REPLACE INTO timeline VALUES (?, ?, ?)")) {
            for (Map.Entry<String, List<Transition>> entry : transitionsById.entrySet()) {
                Timeline timeline = readTimeline(select, entry.getKey());
                boolean isChanged = false;
                for (Transition transition : entry.getValue()) {
                    isChanged |= timeline.addTransition(transition, minTimeMs);
                }
                if (isChanged) {
                    boolean isDeleted = timeline.getLast().state() == ServiceState.ABSENT;
                    hasDeletion |= isDeleted;
                    insert.setString(1, entry.getKey());
                    insert.setObject(2, isDeleted ? timeline.getLast().timeMs() : null);
                    insert.setBytes(3, timeline.encode());
                    insert.addBatch();
                    // Unlike executeUpdate, this does not query the generated key.
                    insert.executeBatch();
                }
            }
        }
        return hasDeletion;
    }

    private PreparedStatement prepareSelect() throws SQLException {
        return connection.prepareStatement("SELECT transitions FROM timeline WHERE id = ?");
    }

    private static Timeline readTimeline(PreparedStatement select, String id) throws SQLException, IOException {
        select.setString(1, id);
        try (ResultSet rows = select.executeQuery()) {
            return rows.next() ? Timeline.decode(rows.getBytes(1)) : new Timeline();
        }
    }

    private Coverage readCoverage() throws SQLException {
        List<Coverage.Interval> intervals = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT start_ms, end_ms FROM coverage ORDER BY start_ms")) {
            while (rows.next()) {
                intervals.add(new Coverage.Interval(rows.getLong(1), rows.getLong(2)));
            }
        }
        return new Coverage(intervals);
    }

    private void deleteOldestRows(String table, String key, String timeColumn, int keptCount) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.executeUpdate(
                    "DELETE FROM %1$s WHERE %2$s IN (SELECT %2$s FROM %1$s WHERE %3$s IS NOT NULL ORDER BY %3$s DESC LIMIT -1 OFFSET %4$d)"
                            .formatted(table, key, timeColumn, keptCount));
        }
    }

    /** Returns 0 for no row or NULL. */
    private long readLong(String query) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            return rows.next() ? rows.getLong(1) : 0;
        }
    }
}
