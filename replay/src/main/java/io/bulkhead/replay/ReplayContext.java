package io.bulkhead.replay;

import java.util.List;

/**
 * What one replica uses in every generation.
 *
 * @param replicaNames the names in the certificates of the group's replicas, by replica index
 */
public record ReplayContext(
        List<String> replicaNames, StateMachine.Factory factory, Ordering ordering, ReplayExecutors executors) {}
