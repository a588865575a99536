/*
 * The activation of one entry of a contingency plan, across changes of leader.
 *
 * The flow's old path has failed. Its planned path starts in the ingress domain, and has a dormant
 * hop in a transit domain. The parent sends Activate, waits for both Readies and for its own
 * record, sends Go, and then settles: it turns the entry into an ordinary commit, and closes the
 * plan. It may also time out, and settle without Go. Switches are written ahead of the logs.
 * At any instant:
 *  - the parent gets a second leader; the first keeps running, but can no longer write to the log;
 *  - the transit domain gets a new leader, which restores its switches from its log;
 *  - the ingress domain gets a new leader, up to twice, which reads its switch at any later time.
 *
 * Each of these macros breaks one rule, and must make an assertion fail:
 *  GO_BEFORE_READY, IGNORE_REJECTION, GO_BEFORE_LOG, NO_RESTORED_COMMIT, SETTLE_WITHOUT_COMMIT,
 *  DELETE_PARENT_RECORD_EARLY, HELLO_DURING_ACTIVATION, READY_BEFORE_HOP_LOG, READY_BEFORE_METER,
 *  READY_BEFORE_INGRESS_LOG, NO_ADOPTION, ADOPT_WITHOUT_GO, OMIT_UNDECIDED,
 *  DELETE_INGRESS_RECORD_EARLY, GO_AFTER_WELCOME.
 */

mtype = { ACTIVATE, READY, REJECTED, GO, CLOSE, REMOVE, WITHDRAW, WELCOME, HAS_PATH, LACKS_PATH, UNDECIDED };

/* The states of the hop. */
#define REMOVED 0
#define DORMANT 1
#define OPEN 2

#define MAX_INGRESS_CRASH_COUNT 2

/* By the parent's term minus 1. */
chan to_transit[2] = [3] of { mtype };
chan to_ingress[2] = [4] of { mtype };
/* The flow's status, alone or in a Hello. */
chan statuses[2] = [6] of { mtype };
chan transit_ready = [1] of { mtype };
chan ingress_ready = [1] of { mtype };

/* The parent's log. */
byte log_term = 1;
bool log_has_activation = false;
bool log_has_commit = false;

/* The switches. */
byte hop = DORMANT;
bool has_entry = false;

proctype Leader(byte term) {
    mtype status;
    bool is_activating, is_logged, has_sent_go, is_route_removed;
    /* The flow's record names the path, as offered or live. */
    bool has_commit;

    atomic {
        if
        :: term == 1 ->
            is_activating = true;
            to_transit[0] ! ACTIVATE;
            to_ingress[0] ! ACTIVATE
        :: else ->
            log_term = term;
#ifdef NO_RESTORED_COMMIT
            has_commit = log_has_commit;
#else
            has_commit = log_has_commit || log_has_activation;
#endif
            to_transit[1] ! WELCOME;
            to_ingress[1] ! WELCOME
        fi
    }

    do
    :: atomic { is_activating && !is_logged && log_term == term -> log_has_activation = true; is_logged = true }
    :: atomic {
        (is_activating && !has_sent_go && ingress_ready ? [READY]
#if defined(IGNORE_REJECTION)
            && len(transit_ready) > 0
#elif !defined(GO_BEFORE_READY)
            && transit_ready ? [READY]
#endif
#ifndef GO_BEFORE_LOG
            && is_logged
#endif
        ) ->
        has_sent_go = true;
        to_ingress[0] ! GO
    }
    :: atomic {
        is_activating ->
        is_activating = false;
#ifndef SETTLE_WITHOUT_COMMIT
        has_commit = has_sent_go;
#endif
        to_ingress[0] ! CLOSE
    }
    /* One batch has the flow's record, and deletes that of the activation. */
    :: atomic {
        !is_activating && log_term == term && (log_has_activation || log_has_commit != has_commit) ->
        log_has_activation = false;
        log_has_commit = has_commit
    }
#ifdef DELETE_PARENT_RECORD_EARLY
    :: atomic { has_sent_go && log_term == term -> log_has_activation = false }
#endif
    :: atomic {
#ifdef HELLO_DURING_ACTIVATION
        nempty(statuses[term - 1]) ->
#else
        !is_activating && nempty(statuses[term - 1]) ->
#endif
        statuses[term - 1] ? status;
        if
        :: status == LACKS_PATH -> has_commit = false
        :: status == HAS_PATH && !has_commit -> to_ingress[term - 1] ! WITHDRAW
        :: else
        fi;
        status = 0
    }
    /* A route goes when neither a plan nor a flow has it. A new leader drops all plans. */
    :: atomic {
        !is_activating && !has_commit && !is_route_removed ->
        is_route_removed = true;
        to_transit[term - 1] ! REMOVE
    }
    od
}

proctype Transit() {
    mtype command;
    byte sender, known_term = 1;
    byte desired_hop = DORMANT, logged_hop = DORMANT;
    bool is_ready_due;
    do
    :: atomic {
        if
        :: to_transit[0] ? command -> sender = 1
        :: to_transit[1] ? command -> sender = 2
        fi;
        if
        :: command == WELCOME -> known_term = sender
        :: command == ACTIVATE && sender == known_term ->
            /* Real reservations may have taken the capacity. */
            if
            :: desired_hop = OPEN; is_ready_due = true
            :: transit_ready ! REJECTED
            fi
        :: command == REMOVE && sender == known_term -> desired_hop = REMOVED
        :: else
        fi;
        command = 0; sender = 0
    }
    :: atomic { hop != desired_hop -> hop = desired_hop }
    :: atomic { logged_hop != desired_hop -> logged_hop = desired_hop }
    :: atomic {
        (is_ready_due
#ifndef READY_BEFORE_HOP_LOG
            && logged_hop == OPEN
#endif
#ifndef READY_BEFORE_METER
            && hop == OPEN
#endif
        ) ->
        is_ready_due = false;
        transit_ready ! READY
    }
    /* A new leader. */
    :: atomic { desired_hop != logged_hop || is_ready_due -> desired_hop = logged_hop; is_ready_due = false }
    od
}

#ifdef OMIT_UNDECIDED
#define STATUS (has_path -> HAS_PATH : LACKS_PATH)
#else
#define STATUS (is_undecided -> UNDECIDED : (has_path -> HAS_PATH : LACKS_PATH))
#endif

inline send_status() {
    status = STATUS;
    statuses[known_term - 1] ! status;
    status = 0
}

proctype Ingress() {
    mtype command, status;
    byte sender, known_term = 1, crash_count;
    bool has_plan = true, is_switch_read = true;
    bool is_prepared, is_record_pending, is_ready_due, has_path;
    /* An earlier leader may have had Go, and only the switch knows. */
    bool is_undecided;
    /* The domain's log. */
    bool has_logged_activation, has_logged_path;
    do
    :: atomic {
        if
        :: to_ingress[0] ? command -> sender = 1
        :: to_ingress[1] ? command -> sender = 2
        fi;
        if
        :: command == WELCOME ->
            known_term = sender;
#ifndef GO_AFTER_WELCOME
            is_prepared = false;
#endif
            has_plan = false;
            send_status()
        :: command == ACTIVATE && has_plan -> is_prepared = true; is_record_pending = true; is_ready_due = true
        :: command == GO && is_prepared -> is_prepared = false; has_path = true; send_status()
        :: command == CLOSE -> is_prepared = false; has_plan = false
        :: command == WITHDRAW && sender == known_term -> has_path = false
        :: else
        fi;
        command = 0; sender = 0
    }
    :: atomic { is_record_pending -> is_record_pending = false; has_logged_activation = true }
    :: atomic {
#ifdef READY_BEFORE_INGRESS_LOG
        is_ready_due ->
#else
        is_ready_due && !is_record_pending ->
#endif
        is_ready_due = false;
        ingress_ready ! READY
    }
    :: atomic { is_switch_read && has_entry != has_path -> has_entry = has_path }
    :: atomic { has_logged_path != has_path -> has_logged_path = has_path }
    :: atomic {
        has_logged_activation && !has_plan && !is_prepared && !is_undecided ->
#ifndef DELETE_INGRESS_RECORD_EARLY
        has_logged_path = has_path;
#endif
        has_logged_activation = false
    }
    /* A new leader opens a session, perhaps before it has read the switch. */
    :: atomic {
        crash_count < MAX_INGRESS_CRASH_COUNT ->
        crash_count++;
        has_plan = false; is_switch_read = false; is_prepared = false; is_record_pending = false; is_ready_due = false;
        has_path = has_logged_path;
        is_undecided = has_logged_activation && !has_logged_path;
        send_status()
    }
    :: atomic {
        !is_switch_read ->
        is_switch_read = true;
        if
        :: is_undecided ->
            is_undecided = false;
#if defined(ADOPT_WITHOUT_GO)
            has_path = true;
#elif !defined(NO_ADOPTION)
            has_path = has_entry;
#endif
            send_status()
        :: else
        fi
    }
    od
}

/* WholePath and FailStatic: from the first packet on the planned path, every packet is delivered. */
proctype Packets() {
    bool is_packet_delivered;
    has_entry;
    atomic { is_packet_delivered = has_entry && hop == OPEN; assert(is_packet_delivered) }
}

init {
    atomic {
        run Transit();
        run Ingress();
        run Packets();
        run Leader(1);
        run Leader(2)
    }
}
