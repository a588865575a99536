package io.bulkhead.replication;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.StringValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** One replica that can be restarted, and what its listener has been told. */
final class TestReplica implements ReplicaListener {
    record Term(LeaderLog log, StoreContents contents) {
        /** Returns table 0 as it was at the start of the term. */
        Map<Long, String> getValues() throws IOException {
            Map<Long, String> values = new TreeMap<>();
            for (var entry : contents.getTable(0).long2ObjectEntrySet()) {
                values.put(
                        entry.getLongKey(),
                        StringValue.parseFrom(entry.getValue()).getValue());
            }
            return values;
        }

        CompletableFuture<Boolean> append(List<Write> writes) {
            CompletableFuture<Boolean> committed = new CompletableFuture<>();
            log.append(writes, () -> committed.complete(true));
            return committed;
        }

        void commit(List<Write> writes) throws Exception {
            append(writes).get(30, TimeUnit.SECONDS);
        }
    }

    private final ReplicaConfig config;
    private final Tuning tuning;
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private @Nullable Replica replica;
    private volatile @Nullable Term term;
    private volatile @Nullable Exception failure;

    TestReplica(ReplicaConfig config, Tuning tuning) {
        this.config = config;
        this.tuning = tuning;
    }

    static Write put(long key, String value) {
        return new Write(0, key, StringValue.of(value));
    }

    ReplicaConfig getConfig() {
        return config;
    }

    Path getDirectory() {
        return config.directory();
    }

    Replica getReplica() {
        return requireNonNull(replica);
    }

    ReplicaStatus getStatus() {
        return getReplica().getStatus();
    }

    boolean isRunning() {
        return replica != null;
    }

    @Nullable
    Term getTerm() {
        return term;
    }

    @Nullable
    Exception getFailure() {
        return failure;
    }

    void start() throws IOException {
        replica = new RestartingReplica(config, tuning, this, executor);
    }

    void stop() throws Exception {
        if (replica != null) {
            replica.close();
            replica = null;
            executor.submit(() -> {}).get();
        }
    }

    void shutDown() throws Exception {
        stop();
        executor.shutdown();
    }

    void eraseDisk() throws IOException {
        FileUtils.deleteFully(getDirectory());
    }

    void copyDiskTo(Path destination) throws IOException {
        copyDirectory(getDirectory(), destination);
    }

    void replaceDiskWith(Path source) throws IOException {
        eraseDisk();
        copyDirectory(source, getDirectory());
    }

    /** Returns the files of the log and snapshots whose names start with {@code prefix}. */
    List<Path> findFiles(String prefix) throws IOException {
        try (Stream<Path> paths = Files.walk(getDirectory().resolve(ReplicaDirectory.RAFT_DIRECTORY))) {
            return paths.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .filter(path ->
                            Files.isRegularFile(path) && !path.toString().endsWith(".md5"))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void onElected(LeaderLog log, StoreContents contents) {
        term = new Term(log, contents);
    }

    @Override
    public void onDeposed() {
        term = null;
    }

    @Override
    public int answerSurvey(Survey survey) {
        return survey.minScore() + 1;
    }

    @Override
    public void onFailed(Exception cause) {
        failure = cause;
    }

    private static void copyDirectory(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
        }
    }
}
