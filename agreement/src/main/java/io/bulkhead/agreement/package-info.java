/**
 * Orders the inputs of a deterministic application and replicates its store, among four replicas of which one may lie.
 * The protocol has no I/O, threads or clock. docs/agreement.md explains it.
 */
package io.bulkhead.agreement;
