package io.bulkhead.cli.lab;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Flow;
import io.bulkhead.client.FlowQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "overload",
        description = "Offers a running lab more changes than it can apply, and repeats earlier batches."
                + " Exits with 1 if a change took effect twice or the parent's leader changed.")
final class OverloadCommand implements Callable<Integer> {
    /** Enough batches in progress to keep up the rate while each waits 2 s in a gateway's queue. */
    private static final int CONNECTION_COUNT = 48;

    private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

    @Spec
    private CommandSpec spec;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The directory of 'lab up'.")
    private Path directory;

    @Option(names = "--changes-per-minute", defaultValue = "5000000", description = "Default: ${DEFAULT-VALUE}.")
    private int changesPerMinute;

    @Option(names = "--seconds", defaultValue = "60", description = "1 to 600. Default: ${DEFAULT-VALUE}.")
    private int seconds;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (changesPerMinute < 1 || seconds < 1 || seconds > 600) {
            throw new IllegalArgumentException("changes-per-minute=" + changesPerMinute + ", seconds=" + seconds
                    + "; expected at least 1, and 1 to 600");
        }
        ClientConfig config = ClientConfig.readFile(directory.resolve("client.json"));
        try (BulkheadClient client = new BulkheadClient(config, READ_TIMEOUT)) {
            long startMs = System.currentTimeMillis();
            long term = client.getStatus().term();
            List<OverloadSender> senders = runSenders(config, client.listFlows(FlowQuery.ALL));
            Map<String, Long> revisions =
                    client.listFlows(FlowQuery.ALL).stream().collect(Collectors.toMap(Flow::id, Flow::revision));
            long differentCount = sumCounts(senders, sender -> sender.differentReplyCount);
            long wrongCount = sumCounts(senders, sender -> sender.countWrongRevisions(revisions));
            long depositionCount = client.getJson("/v1/alarms", Map.of("include_cleared", "true"))
                    .path("alarms")
                    .valueStream()
                    .filter(alarm -> alarm.path("kind").asText().equals("replica_deposed")
                            && alarm.path("raised_at_ms").asLong() >= startMs)
                    .count();
            long generationCount = client.getStatus().term() - term;
            spec.commandLine()
                    .getOut()
                    .printf(
                            Locale.ROOT,
                            """
                    Changes: %,d offered in %d s, %,d acknowledged, %,d answered with 429
                    Repeated: %,d, of which %,d got a different reply
                    Flows that are not at their last acknowledged revision: %,d
                    Deposed replicas: %d; new generations: %d
                    """,
                            sumCounts(senders, sender -> sender.offeredCount),
                            seconds,
                            sumCounts(senders, sender -> sender.acknowledgedCount),
                            sumCounts(senders, sender -> sender.throttledCount),
                            sumCounts(senders, sender -> sender.repeatedCount),
                            differentCount,
                            wrongCount,
                            depositionCount,
                            generationCount);
            return differentCount + wrongCount + depositionCount + generationCount == 0 ? 0 : 1;
        }
    }

    /** Each flow belongs to one sender, so that its changes have an order. */
    private List<OverloadSender> runSenders(ClientConfig config, List<Flow> flows)
            throws IOException, InterruptedException, ExecutionException {
        if (flows.isEmpty()) {
            throw new IOException("the lab in " + directory + " has no flows to change");
        }
        RateLimiter limiter = RateLimiter.create(changesPerMinute / 60.0);
        long deadlineNs = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        List<OverloadSender> senders = new ArrayList<>();
        for (List<Flow> partition : Lists.partition(flows, (flows.size() - 1) / CONNECTION_COUNT + 1)) {
            String url = config.urls().get(senders.size() % config.urls().size());
            senders.add(new OverloadSender(
                    new ClientConfig(List.of(url), config.token(), config.caFile()), partition, limiter, deadlineNs));
        }
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<Void> result : executor.invokeAll(senders)) {
                result.get();
            }
        } finally {
            executor.shutdownNow();
        }
        return senders;
    }

    private static long sumCounts(List<OverloadSender> senders, ToLongFunction<OverloadSender> counter) {
        return senders.stream().mapToLong(counter).sum();
    }
}
