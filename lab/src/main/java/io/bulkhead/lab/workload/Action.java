package io.bulkhead.lab.workload;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import org.jspecify.annotations.Nullable;

/** A fault, or the end of one. */
public sealed interface Action {
    /** An action on the replicas of one controller group. */
    sealed interface GroupAction extends Action {
        /** Returns {@code parent}, a region ID or a domain ID. */
        String controller();
    }

    /** With {@code isSilent}, no port reports loss of signal. */
    record Cut(Target target, boolean isSilent) implements Action {}

    record Repair(Target target) implements Action {}

    /**
     * The actions {@code kill}, {@code pause} and {@code isolate}.
     *
     * @param from the only peers that an isolated replica loses; null for all
     */
    record Fail(
            String controller,
            Failure failure,
            ReplicaSelector replica,
            @Nullable Peers from) implements GroupAction {
        public Fail(String controller, Failure failure, ReplicaSelector replica) {
            this(controller, failure, replica, null);
        }
    }

    /**
     * The actions {@code restart}, {@code resume} and {@code reconnect}, which undo {@code failure} for the replicas
     * that it hit.
     *
     * @param disk {@link Disk#KEPT} unless {@code failure} is {@link Failure#KILL}
     */
    record Restore(String controller, Failure failure, Disk disk) implements GroupAction {}

    /** A null {@code replica} means all replicas together. */
    record Compromise(
            String controller, Behavior behavior, @Nullable ReplicaSelector replica, Lie.Costs costs)
            implements GroupAction {}

    record Recover(String controller) implements GroupAction {}

    enum Failure {
        /** SIGKILL. */
        KILL,
        /** SIGSTOP. */
        PAUSE,
        /** Silent loss of all the process's control traffic. */
        ISOLATE
    }

    enum Peers {
        SWITCHES,
        PARENT,
        CHILDREN
    }

    enum ReplicaSelector {
        LEADER,
        FOLLOWER,
        ALL
    }

    enum Disk {
        KEPT,
        EMPTY,
        /** The replica's copy from time 0. */
        OLD
    }
}
