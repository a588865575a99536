/*
 * The two-phase commit of one flow's paths, across a link failure and changes of leader.
 *
 * The flow has an active and a standby path. It enters at an ingress domain and crosses a transit
 * domain, which must have a hop for the version that the ingress stamps. The parent sends
 * Prepare, waits for Ready, logs, and sends Go. At any instant:
 *  - the parent gets a second leader; the first keeps running, its messages may be delayed without
 *    bound, and it can no longer write to the log;
 *  - the transit domain gets a new leader, which restores its switches from its log;
 *  - a link of one version fails. The parent and the ingress each learn of it at any later time,
 *    and the ingress switches to the standby without the parent.
 *
 * Each of these macros breaks the protocol in one way, and must make an assertion fail:
 * GO_BEFORE_READY, READY_BEFORE_LOG, GO_BEFORE_LOG, RETIRE_BEFORE_DRAIN, NO_FENCING,
 * NO_VOTE_GATE, REMOVE_DURING_COMMIT, RESELECT_FAILED, IGNORE_STATUS_EPOCH.
 */

/* A version is one bit, and a set of versions is a byte. */
#define NONE 0
#define FIRST_ACTIVE 1
#define FIRST_STANDBY 2
#define FIRST_PAIR (FIRST_ACTIVE | FIRST_STANDBY)
#ifndef UPDATES_PER_LEADER
#define UPDATES_PER_LEADER 1
#endif
#define VERSION_OF(term, index) (4 << ((term - 1) * UPDATES_PER_LEADER + index))

mtype = { WELCOME, HELLO, PREPARE, READY, GO, STATUS, REMOVE };

/* By the leader's term minus 1. */
chan to_transit[2] = [6] of { mtype, byte };
chan from_transit[2] = [2] of { mtype, byte };
/* The fields are the new version, the version to keep beside it, and the epoch. */
chan to_ingress[2] = [1] of { mtype, byte, byte, byte };
/* The fields are the versions that the ingress has, and its epoch. */
chan from_ingress[2] = [2] of { mtype, byte, byte };

/* The parent's replicated log. */
byte log_term = 0;
byte log_live = FIRST_PAIR;
byte log_offered = NONE;
byte log_epoch = 0;

/* The switches. */
byte hops = FIRST_PAIR;
byte shut_versions = NONE;
byte active_version = FIRST_ACTIVE;
byte standby_version = FIRST_STANDBY;
byte failed_version = NONE;
byte packet_version = NONE;

#define IS_WHOLE(version) (hops & version)

/* A write commits only in the writer's term. Nobody reads those of the last leader. */
#define CAN_WRITE (log_term == term)

inline write_log() {
    if
    :: term == 1 -> log_live = live; log_offered = offered; log_epoch = epoch
    :: else
    fi
}

/* Once both domains have fenced the first leader it has no effect, so the model drops its state to stay small. */
byte fenced_count = 0;
bool is_first_leader_gone = false;

#ifdef NO_FENCING
#define IS_FENCED false
#define MAY_UPDATE (hello_count == 2)
#else
#define IS_FENCED (sender + 1 < known_term)
#define MAY_UPDATE (hello_count == 2 && (term == 1 || is_first_leader_gone))
#endif

/* The drain time exceeds the latency of every path. */
#ifdef RETIRE_BEFORE_DRAIN
#define IS_DRAINED true
#else
#define IS_DRAINED (packet_version == NONE || packet_version == active_version)
#endif

#ifdef GO_BEFORE_READY
#define IS_READY true
#else
#define IS_READY is_ready
#endif

/* A shut route's entries stay until no outstanding commit names it. */
#ifdef REMOVE_DURING_COMMIT
#define MAY_REMOVE(version) true
#else
#define MAY_REMOVE(version) (offered != version)
#endif

proctype Leader(byte term) {
    mtype reply;
    byte live, prepared, offered, draining, known_failed, kept, versions;
    byte epoch, ingress_epoch, hello_count, update_count;
    bool is_ready, is_failed_removed;

    atomic {
        log_term = term;
        live = log_live;
        offered = log_offered;
        epoch = log_epoch;
        log_live = NONE; log_offered = NONE; log_epoch = 0;
        write_log();
#ifdef NO_VOTE_GATE
        if
        :: skip
        :: live = FIRST_PAIR; offered = NONE; epoch = 0
        fi
#endif
    }

    /* The last leader may have been draining a path that the log no longer has. */
    if
    :: atomic { term == 1 -> hello_count = 2 }
    :: atomic { term == 2 && IS_DRAINED -> to_transit[1] ! WELCOME, NONE; to_ingress[1] ! WELCOME, NONE, NONE, 0 }
    fi;

    do
    :: atomic {
        from_transit[term - 1] ? reply, versions;
        if
        :: reply == HELLO -> to_transit[term - 1] ! REMOVE, versions & ~(live | offered | draining); hello_count++
        :: reply == READY && versions == prepared -> is_ready = true
        :: else
        fi;
        reply = 0; versions = NONE
    }
    :: atomic {
        /* A Hello follows the fencing, so it also proves that the last leader's Go will never take effect. */
        from_ingress[term - 1] ? reply, versions, ingress_epoch;
        hello_count = hello_count + (reply == HELLO);
#ifdef IGNORE_STATUS_EPOCH
        ingress_epoch = epoch;
#endif
        if
        :: reply == HELLO || ingress_epoch == epoch -> live = live | offered; offered = NONE
        :: else
        fi;
        draining = draining | (live & ~versions);
        live = versions;
        reply = 0; versions = NONE; ingress_epoch = 0
    }
    :: atomic {
        MAY_UPDATE && prepared == NONE && offered == NONE && update_count < UPDATES_PER_LEADER ->
        prepared = VERSION_OF(term, update_count);
        update_count++;
        to_transit[term - 1] ! PREPARE, prepared
    }
    :: atomic {
#ifdef GO_BEFORE_LOG
        prepared != NONE && IS_READY ->
#else
        prepared != NONE && IS_READY && CAN_WRITE ->
#endif
        offered = prepared; prepared = NONE; is_ready = false;
        epoch++;
        /* It replaces one of the two paths: the older or the newer. */
        if
        :: kept = live & (live - 1)
        :: kept = live & ~(live - 1)
        fi;
#ifndef GO_BEFORE_LOG
        write_log();
#endif
        to_ingress[term - 1] ! GO, offered, kept & ~known_failed, epoch;
        kept = NONE
    }
    /* Retiring does not wait for the log. */
    :: atomic { term == 1 && CAN_WRITE && (log_live != live || log_offered != offered) -> write_log() }
    :: atomic { draining != NONE && IS_DRAINED -> to_transit[term - 1] ! REMOVE, draining; draining = NONE }
    :: atomic {
        known_failed != failed_version ->
        known_failed = failed_version;
        shut_versions = known_failed;
        if
        :: prepared == known_failed -> prepared = NONE; is_ready = false
        :: else
        fi
    }
    :: atomic {
        known_failed != NONE && !is_failed_removed && MAY_REMOVE(known_failed) ->
        is_failed_removed = true;
        to_transit[term - 1] ! REMOVE, known_failed
    }
    :: atomic {
        term == 1 && fenced_count == 2 ->
        live = NONE; prepared = NONE; offered = NONE; draining = NONE; known_failed = NONE;
        epoch = 0; update_count = 0; is_ready = false; is_failed_removed = false;
        do
        :: to_transit[0] ? _, _
        :: from_transit[0] ? _, _
        :: to_ingress[0] ? _, _, _, _
        :: from_ingress[0] ? _, _, _
        :: len(to_transit[0]) + len(from_transit[0]) + len(to_ingress[0]) + len(from_ingress[0]) == 0 -> break
        od;
        is_first_leader_gone = true;
        break
    }
    od
}

proctype Transit() {
    mtype command;
    byte sender, versions, known_term = 1;
    byte logged_hops = FIRST_PAIR;
    do
    :: atomic {
        if
        :: to_transit[0] ? command, versions -> sender = 0
        :: to_transit[1] ? command, versions -> sender = 1
        fi;
        if
        :: IS_FENCED
        :: else ->
            fenced_count = fenced_count + (command == WELCOME);
            known_term = sender + 1;
            if
            :: command == WELCOME -> from_transit[sender] ! HELLO, hops
            :: command == REMOVE -> logged_hops = logged_hops & ~versions; hops = hops & ~versions
            :: command == PREPARE ->
                hops = hops | versions;
#ifndef READY_BEFORE_LOG
                logged_hops = hops;
#endif
                from_transit[sender] ! READY, versions
            fi
        fi;
        command = 0; sender = 0; versions = NONE
    }
    /* Where the switches are ahead of the log, the write commits, or a new leader restores them without it. */
    :: atomic { logged_hops != hops -> logged_hops = hops }
    :: atomic { logged_hops != hops -> hops = logged_hops }
    od
}

#ifdef RESELECT_FAILED
#define MAY_KEEP(version) true
#else
#define MAY_KEEP(version) (version & (active_version | standby_version))
#endif

proctype Ingress() {
    mtype command;
    byte sender, version, kept, epoch, known_epoch, known_term = 1;
    bool is_selection_whole = true;
    do
    :: atomic {
        if
        :: to_ingress[0] ? command, version, kept, epoch -> sender = 0
        :: to_ingress[1] ? command, version, kept, epoch -> sender = 1
        fi;
        if
        :: IS_FENCED
        :: else ->
            fenced_count = fenced_count + (command == WELCOME);
            known_term = sender + 1;
            if
            :: command == GO && epoch > known_epoch ->
                known_epoch = epoch;
                kept = (MAY_KEEP(kept) -> kept : NONE);
                /* WholePath: a commit never selects a removed route, whether or not it has failed. */
                is_selection_whole = IS_WHOLE(version) &&
                    (kept == NONE || kept & (active_version | standby_version) || IS_WHOLE(kept));
                assert(is_selection_whole);
                if
                :: kept != NONE && kept == active_version -> standby_version = version
                :: else -> active_version = version; standby_version = kept
                fi
            :: else
            fi;
            from_ingress[sender] ! (command == GO -> STATUS : HELLO), active_version | standby_version, known_epoch
        fi;
        command = 0; sender = 0; version = NONE; kept = NONE; epoch = 0
    }
    :: atomic {
        /* The notice of the failure arrives from the neighbour. */
        failed_version & (active_version | standby_version) ->
        active_version = (active_version | standby_version) & ~failed_version;
        standby_version = NONE;
        from_ingress[known_term - 1] ! STATUS, active_version, known_epoch
    }
    od
}

proctype Link() {
    atomic {
        if
        :: hops & 1 -> failed_version = 1
        :: hops & 2 -> failed_version = 2
        :: hops & 4 -> failed_version = 4
        :: hops & 8 -> failed_version = 8
        :: hops & 16 -> failed_version = 16
        :: hops & 32 -> failed_version = 32
        fi
    }
}

/* WholePath and FailStatic: a packet is lost only if a link of its own version has failed. */
proctype Packets() {
    bool is_packet_delivered = true;
    do
    :: atomic { active_version != NONE && active_version != failed_version -> packet_version = active_version }
       atomic {
           if
           :: packet_version != failed_version ->
               is_packet_delivered = IS_WHOLE(packet_version) && !(shut_versions & packet_version)
           :: else
           fi;
           assert(is_packet_delivered);
           packet_version = NONE
       }
    od
}

init {
    atomic {
        run Transit();
        run Ingress();
        run Link();
        run Packets();
        run Leader(1)
    }
    /* Terms begin in order. */
    log_term == 1;
    run Leader(2)
}
