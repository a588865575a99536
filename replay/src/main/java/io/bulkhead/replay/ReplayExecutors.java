package io.bulkhead.replay;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * The threads of a {@link Replay}. A simulator may run all of them on one.
 *
 * @param controller executes the batches, in order
 * @param outputs each encodes and sends the outputs to some of the peers, in order. The last third serve only gateways
 * @param workers run the tasks that the controller does not wait for
 * @param helpers run the tasks that the controller waits for, unless it gets to them first
 */
public record ReplayExecutors(Executor controller, List<Executor> outputs, Executor workers, Executor helpers) {}
