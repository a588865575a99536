/*
 * The allocator's holds, revocations and grants after one failure.
 *
 * Three flows of ranks 0 to 2 each need one unit of a boundary link, of a link inside a child, or
 * of both. A flow may first try other paths for any time, and may get one of those. Messages to and
 * from the child arrive in order, after any delay.
 *
 * With DEADLINES, the wait for a grant may end at any instant. With LIAR, the child also rejects,
 * names victims, reports no free bandwidth, or never answers.
 *
 * The order of rank is checked without DEADLINES, and rests on two assumptions. A refused flow
 * counts as unresolved as soon as it has room; the real parent needs a report and a scan for that.
 * And the child's link has one unit: with MAX_INTERIOR_CAPACITY=2, a more urgent hold can make the
 * free bandwidth of an earlier answer stale, and the order fails.
 *
 * Each of these macros removes one rule, and must make an assertion fail: NO_LEDGER_TEST, NO_WAIT,
 * NO_FREE_BANDWIDTH, NO_VICTIMS, NO_RANKED_HOLDS, ACCEPT_STALE_ANSWER, REVOKE_GRANTED,
 * REVOKE_BYSTANDER, NO_DEADLINE.
 */

#define FLOW_COUNT 3
#ifndef MAX_INTERIOR_CAPACITY
#define MAX_INTERIOR_CAPACITY 1
#endif
#define NO_FLOW FLOW_COUNT
#ifdef LIAR
#define DEADLINES
#define MAX_DISPLACEMENT_COUNT 1
#else
#define MAX_DISPLACEMENT_COUNT 3
#endif

/* ELSEWHERE tries other paths, and PLACED has got one. */
mtype = { ELSEWHERE, QUEUED, ASKED, AGREED, GRANTED, PLACED, REFUSED, RESERVE, RELEASE, PREPARE };

/* The fields are the flow, and the number of its round. */
chan to_child = [10] of { mtype, byte, byte };
/* The flow, the round, whether it is held, the free units, and the victim. */
chan to_parent = [6] of { byte, byte, bool, byte, byte };

bool uses_boundary[FLOW_COUNT];
bool uses_child[FLOW_COUNT];
byte boundary_capacity;
byte interior_capacity;

/* The parent. */
mtype state[FLOW_COUNT];
byte round[FLOW_COUNT];
byte reported_free[FLOW_COUNT];
byte displacement_count[FLOW_COUNT];

/* The child. */
bool has_hold[FLOW_COUNT];
bool has_hop[FLOW_COUNT];

#define SUM(term) (term(0) + term(1) + term(2))
#define SUM_BELOW(term, rank) ((rank > 0) * term(0) + (rank > 1) * term(1) + (rank > 2) * term(2))
#define IS_HOLDING(f) (state[f] == ASKED || state[f] == AGREED)
#define IS_UNRESOLVED(f) (state[f] == ELSEWHERE || state[f] == QUEUED || state[f] == ASKED || (state[f] == REFUSED && IS_RELIEVED(f)))
#define IS_ACTIVE(f) (state[f] == ELSEWHERE || state[f] == QUEUED || IS_HOLDING(f))
#define BOUNDARY_HOLD(f) (uses_boundary[f] && IS_HOLDING(f))
#define BOUNDARY_GRANT(f) (uses_boundary[f] && state[f] == GRANTED)
#define INTERIOR_GRANT(f) (uses_child[f] && state[f] == GRANTED)
#define INTERIOR_LOAD(f) (has_hold[f] || has_hop[f])
#define INTERIOR_HOP(f) has_hop[f]
#define INTERIOR_HOLD(f) has_hold[f]
#define RESIDUAL (boundary_capacity - SUM(BOUNDARY_GRANT))
#define INTERIOR_FREE (interior_capacity - SUM(INTERIOR_LOAD))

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
#define IS_CONDITION_FALSE(f) (interior_capacity - SUM(INTERIOR_HOP) - SUM_BELOW(INTERIOR_HOLD, f) >= 1)
#endif
#define IS_RELIEVED(f) (lacks_boundary[f] -> AVAILABLE(f) >= 1 : IS_CONDITION_FALSE(f))

inline revoke(victim) {
    bool is_revocable = state[victim] != GRANTED;
    assert(is_revocable);
    if
    :: uses_child[victim] -> to_child!RELEASE, victim, 0
    :: else
    fi;
    state[victim] = QUEUED
}

inline grant(f) {
    state[f] = GRANTED;
    if
    :: uses_child[f] -> to_child!PREPARE, f, 0
    :: else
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
    :: atomic { state[f] == AGREED && !FITS(f) -> revoke(f) }
    :: atomic { state[f] == REFUSED && IS_RELIEVED(f) -> state[f] = QUEUED }
    od
}

#ifdef ACCEPT_STALE_ANSWER
#define IS_CURRENT(f, number) (state[f] == ASKED)
#else
#define IS_CURRENT(f, number) (state[f] == ASKED && round[f] == number)
#endif

#ifdef REVOKE_GRANTED
#define IS_UNGRANTED(f) (IS_HOLDING(f) || state[f] == GRANTED)
#else
#define IS_UNGRANTED(f) IS_HOLDING(f)
#endif

#ifdef REVOKE_BYSTANDER
#define IS_IN_CHILD(f) true
#else
#define IS_IN_CHILD(f) uses_child[f]
#endif

proctype Answers() {
    byte f, number, free, victim;
    bool is_held;
end:
    do
    :: atomic {
        to_parent?f, number, is_held, free, victim;
        if
        :: IS_CURRENT(f, number) && is_held -> state[f] = AGREED; reported_free[f] = free
        :: IS_CURRENT(f, number) && !is_held ->
            if
            :: victim != NO_FLOW && victim > f && displacement_count[f] < MAX_DISPLACEMENT_COUNT &&
                    (IS_UNGRANTED(victim) || state[victim] == QUEUED || state[victim] == REFUSED) ->
                displacement_count[f]++;
                state[f] = QUEUED;
                if
                :: IS_UNGRANTED(victim) && IS_IN_CHILD(victim) ->
                    bool crosses_child = uses_child[victim];
                    assert(crosses_child);
                    revoke(victim)
                :: else
                fi
            :: else -> state[f] = REFUSED; lacks_boundary[f] = false
            fi
        :: else
        fi;
        f = 0; number = 0; free = 0; victim = 0; is_held = false
    }
    od
}

proctype Child() {
    mtype kind;
    byte f, number;
end:
    do
    :: atomic {
        to_child?kind, f, number;
        if
        :: kind == RELEASE -> has_hold[f] = false
#ifdef LIAR
        :: kind == PREPARE
        :: kind == RESERVE
        :: kind == RESERVE -> to_parent!f, number, true, 0, NO_FLOW
        
        :: kind == RESERVE -> to_parent!f, number, false, 0, 2
#else
        :: kind == PREPARE ->
            bool is_backed_by_hold = has_hold[f];
            assert(is_backed_by_hold);
            has_hold[f] = false;
            has_hop[f] = true
        :: kind == RESERVE ->
            has_hold[f] = false;
            if
            :: INTERIOR_FREE >= 1 -> has_hold[f] = true; to_parent!f, number, true, INTERIOR_FREE, NO_FLOW
#ifdef NO_VICTIMS
            :: else -> to_parent!f, number, false, 0, NO_FLOW
#else
            :: else -> to_parent!f, number, false, 0, (f < 2 && has_hold[2] -> 2 : (f < 1 && has_hold[1] -> 1 : NO_FLOW))
#endif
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
        run Answers();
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
