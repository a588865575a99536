/**
 * Runs one deterministic controller on every replica of a group, from the batches that the replicas agree on. Nothing
 * here has I/O, threads or a clock of its own. docs/replay.md explains it.
 */
package io.bulkhead.replay;
