/*
 * The order of batches within one generation, across changes of leader and one restart.
 *
 * Three replicas are honest. The fourth signs every statement and announces every lock, and may be the
 * leader of every view, so it needs no process: a quorum of three is two honest replicas, a pair of
 * complaints is one honest one, and any proposal may reach any replica. Signed statements are sets
 * that only grow, so each may be delivered late, repeatedly or never.
 *
 * Each of these macros breaks the protocol in one way, and must make the assertion fail:
 * SMALL_QUORUM, COMMIT_ON_OWN_LOCK, IGNORE_PROMISES, VOTE_AFTER_RESTART, FORGET_LOCK.
 */

#ifndef VIEW_COUNT
#define VIEW_COUNT 2
#endif
#define HONEST_COUNT 3

/* Batches form a binary tree. 1 is the empty chain, and the children of n are 2n and 2n + 1. */
#define EMPTY 1
#ifndef LAST_BATCH
#define LAST_BATCH 4
#endif
#define index_of(batch) ((batch) >= 4 -> 2 : ((batch) >= 2 -> 1 : 0))
#define extends(batch, ancestor) ((ancestor) == EMPTY || (batch) == (ancestor) || (batch) / 2 == (ancestor))

/* Orders locks by view and then index. */
#define position(view, batch) (3 * (view) + index_of(batch))
#define NO_PROMISE 255

#define at(view, replica) (HONEST_COUNT * (view) + (replica))
#define next(replica) (((replica) + 1) % HONEST_COUNT)
#define previous(replica) (((replica) + 2) % HONEST_COUNT)

/* What has been sent: a bit for each batch voted for, the position promised, and the index locked. */
byte votes[VIEW_COUNT * HONEST_COUNT];
byte promises[VIEW_COUNT * HONEST_COUNT] = NO_PROMISE;
byte announced[VIEW_COUNT * HONEST_COUNT];

/* The replicas' memory. */
byte view[HONEST_COUNT];
byte voted_index[HONEST_COUNT];
byte lock_view[HONEST_COUNT];
byte lock[HONEST_COUNT] = EMPTY;
bool is_abstaining[HONEST_COUNT];

/* The highest view whose predecessor has a complaint. */
byte proven_view;
bool has_restarted;
bool has_vote_for_4;
bool has_replica_1_voted;
byte committed = EMPTY;

#define has_voted(replica, v, batch) ((votes[at(v, replica)] >> (batch)) & 1)
#define count_votes(v, batch) (has_voted(0, v, batch) + has_voted(1, v, batch) + has_voted(2, v, batch))
#ifdef SMALL_QUORUM
#define is_lock(v, batch) (count_votes(v, batch) >= 1)
#else
#define is_lock(v, batch) (count_votes(v, batch) >= 2)
#endif

#ifdef IGNORE_PROMISES
#define may_start(v, start) true
#else
#define may_start(v, start) \
    ((promises[at(v, 0)] <= (start)) + (promises[at(v, 1)] <= (start)) + (promises[at(v, 2)] <= (start)) >= 2)
#endif

#define lock_position(replica) position(lock_view[replica], lock[replica])

/* Voter.java. The parent of the batch is locked in parent_view. */
#define may_vote(r, batch, parent_view) ( \
    !is_abstaining[r] && index_of(batch) > voted_index[r] && (parent_view) <= view[r] \
    && ((batch) / 2 == EMPTY -> (parent_view) == 0 : is_lock(parent_view, (batch) / 2)) \
    && (((batch) / 2 != EMPTY && (parent_view) == view[r]) \
        || (voted_index[r] == 0 && (view[r] == 0 || may_start(view[r], position(parent_view, (batch) / 2))))))

/* By symmetry, batch 4 gets a vote before batch 5, and replica 1 votes before replica 2. */
#define is_canonical(r, batch) (((batch) != 5 || has_vote_for_4) && ((r) != 2 || has_replica_1_voted))

/* Views.countVotes. The index of the highest lock that another honest replica has announced. */
#ifdef COMMIT_ON_OWN_LOCK
#define confirmed_index(r) 2
#else
#define confirmed_index(r) (announced[at(view[r], next(r))] > announced[at(view[r], previous(r))] \
    -> announced[at(view[r], next(r))] : announced[at(view[r], previous(r))])
#endif

inline copy_state(r, peer) {
    view[r] = (view[peer] > view[r] -> view[peer] : view[r]);
#ifndef FORGET_LOCK
    if
    :: lock_position(peer) > lock_position(r) -> lock_view[r] = lock_view[peer]; lock[r] = lock[peer]
    :: else
    fi
#endif
}

inline take_step(r, v, batch) {
    if
    /* A vote for a lock, like the adoption of an old lock below, could only restrict later steps. */
    :: may_vote(r, batch, v) && !is_lock(view[r], batch) && is_canonical(r, batch) ->
        votes[at(view[r], r)] = votes[at(view[r], r)] | (1 << batch);
        voted_index[r] = index_of(batch);
        has_vote_for_4 = has_vote_for_4 || batch == 4;
        has_replica_1_voted = has_replica_1_voted || r == 1

    :: v == view[r] && !is_abstaining[r] && is_lock(v, batch) && position(v, batch) > lock_position(r) ->
        lock_view[r] = v;
        lock[r] = batch;
        announced[at(v, r)] = index_of(batch)

    :: batch == 2 && v > view[r] && v <= proven_view ->
        view[r] = v;
        voted_index[r] = 0;
        is_abstaining[r] = false;
        /* The liar keeps the lowest promise of any process of the replica. */
        promises[at(v, r)] = (promises[at(v, r)] < lock_position(r) -> promises[at(v, r)] : lock_position(r))

    /* Views.joinIfCurrent. The replicas are symmetric, so only one restarts. The liar reports nothing. */
    :: batch == 2 && v == 0 && r == 0 && !has_restarted ->
        has_restarted = true;
        for (v : 0 .. VIEW_COUNT - 1) {
            announced[at(v, r)] = 0
        }
        view[r] = 0;
        voted_index[r] = 0;
        lock_view[r] = 0;
        lock[r] = EMPTY;
        copy_state(r, 1);
        copy_state(r, 2);
#ifndef VOTE_AFTER_RESTART
        is_abstaining[r] = true
#endif

    :: else -> goto end_step
    fi
}

/* Complaining and committing sooner can only add violations. So these happen as soon as they may. */
inline complain_and_commit() {
    /* A complaint needs a quorum in the view. */
    if
    :: proven_view + 1 < VIEW_COUNT &&
            (view[0] == proven_view) + (view[1] == proven_view) + (view[2] == proven_view) >= 2 ->
        proven_view++
    :: else
    fi;
    for (r : 0 .. HONEST_COUNT - 1) {
        if
        :: lock_view[r] == view[r] && announced[at(view[r], r)] > 0 && confirmed_index(r) > 0 ->
            batch = (confirmed_index(r) >= index_of(lock[r]) -> lock[r] : lock[r] / 2);
            assert(extends(batch, committed) || extends(committed, batch));
            committed = (batch > committed -> batch : committed)
        :: else
        fi
    }
}

active proctype group() {
    byte r, v, batch;
    do
    :: atomic {
        select (r : 0 .. HONEST_COUNT - 1);
        select (v : 0 .. VIEW_COUNT - 1);
        select (batch : 2 .. LAST_BATCH);
        take_step(r, v, batch);
        skip;
        d_step {
            complain_and_commit();
            skip
        }
end_step:
        r = 0;
        v = 0;
        batch = 0
    }
    od
}
