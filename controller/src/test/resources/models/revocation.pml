/*
 * The allocator's holds, revocations and grants after one failure.
 *
 * Three flows of ranks 0 to 2 each need one unit of a boundary link, of a link inside a child, or
 * of both. A flow may first try other paths for any time, and may get one of those. Messages to and
 * from the child arrive in order, after any delay.
 *
 * The child displaces a less urgent hold by itself, and reports that before it acknowledges the
 * flow's hop. A granted flow commits only after that acknowledgement.
 *
 * With DEADLINES, the wait for a grant may end at any instant. With LIAR, the child also rejects,
 * reports any hold as lost, reports no free bandwidth, or never answers.
 *
 * The order of rank is checked without DEADLINES, and assumes that a refused flow counts as
 * unresolved as soon as it has room. The real parent needs a report and a scan for that.
 *
 * Each of these macros removes one rule, and must make an assertion fail: NO_LEDGER_TEST, NO_WAIT,
 * NO_FREE_BANDWIDTH, NO_LOWERED_BANDWIDTH, NO_VICTIMS, NO_RANKED_HOLDS, ACCEPT_STALE_ANSWER,
 * IGNORE_LOSS_AFTER_GRANT, REVOKE_COMMITTED, REVOKE_BYSTANDER, NO_DEADLINE.
 */

#define FLOW_COUNT 3
#ifndef MAX_INTERIOR_CAPACITY
#define MAX_INTERIOR_CAPACITY 1
#endif
#ifdef LIAR
#define DEADLINES
#endif

/* ELSEWHERE tries other paths, and PLACED has got one. */
mtype = { ELSEWHERE, QUEUED, ASKED, AGREED, GRANTED, COMMITTED, PLACED, REFUSED };
mtype = { RESERVE, RELEASE, PREPARE, HELD, REJECTED, LOST, LOWERED, APPLIED };

/* The fields are the flow, and the number of its round. */
chan to_child = [12] of { mtype, byte, byte };
/* The same, and the free units. */
chan to_parent = [16] of { mtype, byte, byte, byte };

bool uses_boundary[FLOW_COUNT];
bool uses_child[FLOW_COUNT];
byte boundary_capacity;
byte interior_capacity;

/* The parent. */
mtype state[FLOW_COUNT];
byte round[FLOW_COUNT];
byte reported_free[FLOW_COUNT];

/* The child. */
bool has_hold[FLOW_COUNT];
bool has_hop[FLOW_COUNT];
bool is_hop_admitted[FLOW_COUNT];

#define SUM(term) (term(0) + term(1) + term(2))
#define SUM_BELOW(term, rank) ((rank > 0) * term(0) + (rank > 1) * term(1) + (rank > 2) * term(2))
#define IS_HOLDING(f) (state[f] == ASKED || state[f] == AGREED)
#define IS_UNRESOLVED(f) (state[f] == ELSEWHERE || state[f] == QUEUED || state[f] == ASKED || (state[f] == REFUSED && IS_RELIEVED(f)))
#define IS_ACTIVE(f) (state[f] == ELSEWHERE || state[f] == QUEUED || IS_HOLDING(f) || state[f] == GRANTED)
#define BOUNDARY_HOLD(f) (uses_boundary[f] && IS_HOLDING(f))
#define IS_GRANTED(f) (state[f] == GRANTED || state[f] == COMMITTED)
#define BOUNDARY_AGREEMENT(f) (uses_boundary[f] && state[f] == AGREED)
#define BOUNDARY_GRANT(f) (uses_boundary[f] && IS_GRANTED(f))
#define INTERIOR_GRANT(f) (uses_child[f] && IS_GRANTED(f))
#define INTERIOR_COMMIT(f) (uses_child[f] && state[f] == COMMITTED)
#define INTERIOR_LOAD(f) (has_hold[f] || has_hop[f])
#define INTERIOR_HOP(f) has_hop[f]
#define INTERIOR_HOLD(f) has_hold[f]
#define RESIDUAL (boundary_capacity - SUM(BOUNDARY_GRANT))
#define INTERIOR_FREE (interior_capacity - SUM(INTERIOR_LOAD))
#define INTERIOR_AVAILABLE(f) (interior_capacity - SUM(INTERIOR_HOP) - SUM_BELOW(INTERIOR_HOLD, f))

#ifdef NO_RANKED_HOLDS
#define AVAILABLE(f) (RESIDUAL - SUM(BOUNDARY_HOLD))
#else
#define AVAILABLE(f) (RESIDUAL - SUM_BELOW(BOUNDARY_HOLD, f))
#endif

#define URGENT(f) ((f > 0) * IS_UNRESOLVED(0) + (f > 1) * IS_UNRESOLVED(1))

#ifdef NO_FREE_BANDWIDTH
#define HAS_INTERIOR_MARGIN(f) true
#else
#define HAS_INTERIOR_MARGIN(f) (reported_free[f] >= URGENT(f))
#endif

#ifdef NO_WAIT
#define IS_UNCONTESTED(f) FITS(f)
#else
#define IS_UNCONTESTED(f) \
    ((!uses_boundary[f] || RESIDUAL - SUM_BELOW(BOUNDARY_HOLD, f) - URGENT(f) >= 1) && (!uses_child[f] || HAS_INTERIOR_MARGIN(f)))
#endif

#ifdef NO_LEDGER_TEST
#define FITS(f) true
#else
#define FITS(f) (!uses_boundary[f] || RESIDUAL >= 1)
#endif

/* What a refusal watches. */
bool lacks_boundary[FLOW_COUNT];

#ifdef LIAR
#define IS_CONDITION_FALSE(f) false
#elif defined(NO_VICTIMS)
#define IS_CONDITION_FALSE(f) (INTERIOR_FREE >= 1)
#else
#define IS_CONDITION_FALSE(f) (INTERIOR_AVAILABLE(f) >= 1)
#endif
#define IS_RELIEVED(f) (lacks_boundary[f] -> AVAILABLE(f) >= 1 : IS_CONDITION_FALSE(f))

inline revoke(victim) {
    bool is_revocable = state[victim] != COMMITTED;
    assert(is_revocable);
    if
    :: uses_child[victim] -> to_child!RELEASE, victim, 0
    :: else
    fi;
    state[victim] = QUEUED
}

inline grant(f) {
    if
    :: uses_child[f] -> state[f] = GRANTED; to_child!PREPARE, f, round[f]
    :: else -> state[f] = COMMITTED
    fi;
    bool is_within_capacity = RESIDUAL >= 0;
    assert(is_within_capacity)
}

/* A step searches in the order of rank. */
#define IS_QUEUED(f) (state[f] == QUEUED)
inline search(f) {
    if
    :: uses_boundary[f] && AVAILABLE(f) < 1 -> state[f] = REFUSED; lacks_boundary[f] = true
    :: else ->
        if
        :: uses_child[f] ->
            state[f] = ASKED;
            round[f]++;
            to_child!RESERVE, f, round[f]
        :: else -> state[f] = AGREED
        fi
    fi
}

#if defined(DEADLINES) && !defined(NO_DEADLINE)
#define MAY_GRANT(f) (IS_UNCONTESTED(f) || FITS(f))
#else
#define MAY_GRANT(f) IS_UNCONTESTED(f)
#endif

#ifdef LIAR
/* A flow that crosses the liar may wait for ever; its own deadline is outside this model. */
#define MAY_STALL(f) uses_child[f]
#else
#define MAY_STALL(f) false
#endif

proctype Demand(byte f) {
end:
    do
    :: atomic { state[f] == ELSEWHERE -> state[f] = QUEUED }
    :: atomic { state[f] == ELSEWHERE -> state[f] = PLACED }
    :: atomic { state[f] == QUEUED && SUM_BELOW(IS_QUEUED, f) == 0 -> search(f) }
    :: atomic { state[f] == AGREED && MAY_GRANT(f) -> grant(f) }
    :: atomic { state[f] == AGREED && uses_boundary[f] && RESIDUAL - SUM_BELOW(BOUNDARY_AGREEMENT, f) < 1 -> revoke(f) }
#ifdef DEADLINES
    /* Another child has displaced it. */
    :: atomic { state[f] == ASKED && f == 1 && round[f] == 1 -> revoke(f) }
#endif
    :: atomic { state[f] == REFUSED && IS_RELIEVED(f) -> state[f] = QUEUED }
    od
}

#ifdef ACCEPT_STALE_ANSWER
#define IS_CURRENT(f, number) true
#else
#define IS_CURRENT(f, number) (round[f] == number)
#endif

/* The request of a flow that is ASKED replaces the hold that it has lost. */
#ifdef REVOKE_COMMITTED
#define HAS_LEGS(f) (state[f] == AGREED || IS_GRANTED(f))
#elif defined(IGNORE_LOSS_AFTER_GRANT)
#define HAS_LEGS(f) (state[f] == AGREED)
#else
#define HAS_LEGS(f) (state[f] == AGREED || state[f] == GRANTED)
#endif

#ifdef REVOKE_BYSTANDER
#define IS_IN_CHILD(f) true
#else
#define IS_IN_CHILD(f) uses_child[f]
#endif

proctype Reports() {
    mtype kind;
    byte f, number, free;
end:
    do
    :: atomic {
        to_parent?kind, f, number, free;
        if
        :: kind == HELD && state[f] == ASKED && IS_CURRENT(f, number) -> state[f] = AGREED; reported_free[f] = free
        :: kind == REJECTED && state[f] == ASKED && IS_CURRENT(f, number) -> state[f] = REFUSED; lacks_boundary[f] = false
        :: kind == LOWERED && free < reported_free[f] -> reported_free[f] = free
        :: kind == LOST && HAS_LEGS(f) && IS_IN_CHILD(f) ->
            bool crosses_child = uses_child[f];
            assert(crosses_child);
            revoke(f)
        :: kind == APPLIED && state[f] == GRANTED && round[f] == number ->
            state[f] = COMMITTED;
#ifndef LIAR
            bool is_backed_by_hold = is_hop_admitted[f] && SUM(INTERIOR_COMMIT) <= interior_capacity;
            assert(is_backed_by_hold)
#endif
        :: else
        fi;
        kind = 0; f = 0; number = 0; free = 0
    }
    od
}

inline lower_free_bandwidth(other) {
#ifndef NO_LOWERED_BANDWIDTH
    if
    :: other > f && has_hold[other] -> to_parent!LOWERED, other, 0, (INTERIOR_AVAILABLE(other) > 1 -> INTERIOR_AVAILABLE(other) - 1 : 0)
    :: else
    fi
#else
    skip
#endif
}

inline displace(victim) {
#ifndef NO_VICTIMS
    if
    :: victim > f && has_hold[victim] && INTERIOR_FREE < 1 && INTERIOR_AVAILABLE(f) >= 1 ->
        has_hold[victim] = false;
        to_parent!LOST, victim, 0, 0
    :: else
    fi
#else
    skip
#endif
}

proctype Child() {
    mtype kind;
    byte f, number;
    bool has_reported_loss;
end:
    do
#ifdef LIAR
    :: atomic { !has_reported_loss -> has_reported_loss = true; to_parent!LOST, 2, 0, 0 }
#endif
    :: atomic {
        to_child?kind, f, number;
        if
        :: kind == RELEASE -> has_hold[f] = false; has_hop[f] = false
#ifdef LIAR
        :: kind == PREPARE || kind == RESERVE
        :: kind == PREPARE -> to_parent!APPLIED, f, number, 0
        :: kind == RESERVE -> to_parent!HELD, f, number, 0
        :: kind == RESERVE -> to_parent!REJECTED, f, number, 0
#else
        :: kind == PREPARE ->
            is_hop_admitted[f] = has_hold[f];
            has_hold[f] = false;
            has_hop[f] = true;
            to_parent!APPLIED, f, number, 0
        :: kind == RESERVE ->
            has_hold[f] = false;
            displace(2);
            displace(1);
            if
            :: INTERIOR_FREE >= 1 ->
                has_hold[f] = true;
                lower_free_bandwidth(1);
                lower_free_bandwidth(2);
                to_parent!HELD, f, number, INTERIOR_AVAILABLE(f) - 1
            :: else -> to_parent!REJECTED, f, number, 0
            fi
#endif
        fi;
        kind = 0; f = 0; number = 0
    }
    od
}

/* Whether `f` would fit without the less urgent grants. */
#define FITS_BY_RANK(f) \
    ((!uses_boundary[f] || SUM_BELOW(BOUNDARY_GRANT, f) < boundary_capacity) \
        && (!uses_child[f] || SUM_BELOW(INTERIOR_GRANT, f) < interior_capacity))

init {
    byte f;
    atomic {
        select (boundary_capacity : 1 .. 2);
        select (interior_capacity : 1 .. MAX_INTERIOR_CAPACITY);
        for (f : 0 .. FLOW_COUNT - 1) {
            if
            :: uses_boundary[f] = true
            :: uses_child[f] = true
            :: uses_boundary[f] = true; uses_child[f] = true
            fi;
            state[f] = ELSEWHERE;
            run Demand(f)
        }
        run Reports();
        run Child()
    }
    timeout;
    for (f : 0 .. FLOW_COUNT - 1) {
        bool is_resolved = !IS_ACTIVE(f) || MAY_STALL(f);
        assert(is_resolved);
#ifndef DEADLINES
        bool is_in_order = state[f] != REFUSED || !FITS_BY_RANK(f);
        assert(is_in_order)
#endif
    }
}
