package io.bulkhead.replay;

import java.util.concurrent.Executor;

/**
 * The threads of a {@link Replay}. A simulator may run all of them on one.
 *
 * @param controller executes the batches, in order
 * @param output encodes and sends the outputs, in order
 * @param workers run the tasks that the controller does not wait for
 * @param helpers run the tasks that the controller waits for, unless it gets to them first
 */
public record ReplayExecutors(Executor controller, Executor output, Executor workers, Executor helpers) {}
