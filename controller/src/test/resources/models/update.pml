/*
 * One flow's path updates across a change of the parent's leader.
 *
 * The flow enters at an ingress domain and crosses a transit domain, which must have a hop for the
 * version that the ingress stamps. A second leader is elected at any instant. The first keeps
 * running, its messages may be delayed without bound, and it can no longer write to the log.
 *
 * Each of these macros breaks the protocol in one way, and must make an assertion fail:
 * COMMIT_BEFORE_PREPARE, RETIRE_BEFORE_DRAIN, NO_FENCING, NO_VOTE_GATE.
 */

#define UPDATES_PER_LEADER 2
#define VERSION_COUNT (2 + 2 * UPDATES_PER_LEADER)
#define NONE 0

mtype = { WELCOME, ADD_HOP, REMOVE_HOP, INGRESS, ANSWER };

/* Indexed by the leader's term minus 1. The fields are a version and an epoch. */
chan to_transit[2] = [4] of { mtype, byte, byte };
chan to_ingress[2] = [2] of { mtype, byte, byte };
chan from_transit[2] = [2] of { mtype, byte, byte };
chan from_ingress[2] = [2] of { mtype, byte, byte };

/* The replicated log, and the copy that a replica with an old disk has. */
byte log_term = 0;
byte log_current = 1;
byte log_offered = NONE;
byte log_epoch = 0;
#define OLD_DISK_CURRENT 1

bool has_hop[VERSION_COUNT];
byte active_version = 1;
byte packet_version = NONE;

/* A write commits only in the writer's term; a deposed leader waits for ever. */
inline write_log() {
    atomic {
        log_term == term;
        log_current = current;
        log_offered = offered;
        log_epoch = epoch
    }
}

/* The drain time exceeds the latency of every path. */
inline drain() {
#ifdef RETIRE_BEFORE_DRAIN
    skip
#else
    packet_version == NONE || packet_version == active_version
#endif
}

inline retire(retired_version) {
    drain();
    to_transit[term - 1] ! REMOVE_HOP, retired_version, 0
}

proctype Leader(byte term) {
    byte current, offered, epoch, previous, version, ingress_version, ingress_epoch, update_count;

    atomic {
        log_term = term;
        current = log_current;
        offered = log_offered;
        epoch = log_epoch;
#ifdef NO_VOTE_GATE
        if
        :: skip
        :: current = OLD_DISK_CURRENT; offered = NONE; epoch = 0
        fi
#endif
    }

    /* The last leader may have been draining a path that the log no longer has. */
    drain();
    to_transit[term - 1] ! WELCOME, 0, 0;
    to_ingress[term - 1] ! WELCOME, 0, 0;
    from_transit[term - 1] ? ANSWER, _, _;
    for (version : 1 .. VERSION_COUNT - 1) {
        if
        :: has_hop[version] && version != current && version != offered ->
            to_transit[term - 1] ! REMOVE_HOP, version, 0
        :: else
        fi
    }
    from_ingress[term - 1] ? ANSWER, ingress_version, ingress_epoch;
    if
    :: offered != NONE && ingress_epoch < epoch ->
        to_transit[term - 1] ! REMOVE_HOP, offered, 0
    :: offered != NONE && ingress_epoch == epoch ->
        retire(current);
        current = offered
    :: else
    fi;
    offered = NONE;

    for (update_count : 0 .. UPDATES_PER_LEADER - 1) {
        offered = 2 + (term - 1) * UPDATES_PER_LEADER + update_count;
        to_transit[term - 1] ! ADD_HOP, offered, 0;
#ifndef COMMIT_BEFORE_PREPARE
        from_transit[term - 1] ? ANSWER, _, _;
#endif
        epoch++;
        write_log();
        to_ingress[term - 1] ! INGRESS, offered, epoch;
        from_ingress[term - 1] ? ANSWER, ingress_version, ingress_epoch;
        previous = current;
        current = offered;
        offered = NONE;
        /* Retiring does not wait for the log. */
        if
        :: write_log(); retire(previous)
        :: retire(previous); write_log()
        fi
    }
}

#ifdef NO_FENCING
#define IS_FENCED false
#else
#define IS_FENCED (sender + 1 < known_term)
#endif

inline receive_command(first_channel, second_channel) {
    if
    :: first_channel ? command, version, epoch -> sender = 0
    :: second_channel ? command, version, epoch -> sender = 1
    fi
}

proctype Transit() {
    mtype command;
    byte sender, version, epoch, known_term;
    do
    :: atomic {
        receive_command(to_transit[0], to_transit[1]);
        if
        :: IS_FENCED
        :: else ->
            known_term = sender + 1;
            if
            :: command == REMOVE_HOP -> has_hop[version] = false
            :: command == ADD_HOP -> has_hop[version] = true; from_transit[sender] ! ANSWER, 0, 0
            :: command == WELCOME -> from_transit[sender] ! ANSWER, 0, 0
            fi
        fi
    }
    od
}

proctype Ingress() {
    mtype command;
    byte sender, version, epoch, known_term, known_epoch;
    do
    :: atomic {
        receive_command(to_ingress[0], to_ingress[1]);
        if
        :: IS_FENCED
        :: else ->
            known_term = sender + 1;
            if
            :: command == INGRESS && epoch > known_epoch -> known_epoch = epoch; active_version = version
            :: else
            fi;
            from_ingress[sender] ! ANSWER, active_version, known_epoch
        fi
    }
    od
}

/* WholePath and FailStatic: the version that the ingress stamps is still installed when the packet arrives. */
proctype Packets() {
    do
    :: packet_version = active_version;
       atomic { assert(has_hop[packet_version]); packet_version = NONE }
    od
}

init {
    atomic {
        has_hop[1] = true;
        run Transit();
        run Ingress();
        run Packets();
        run Leader(1)
    }
    /* Terms begin in order. */
    log_term == 1;
    run Leader(2)
}
