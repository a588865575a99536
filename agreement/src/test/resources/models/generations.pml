/*
 * The store across changes of generation, with one lying replica and one disk that becomes old or empty.
 *
 * As in views.pml the liar signs and acknowledges everything, so a quorum of three is two honest
 * replicas, and an entry is certified once one honest replica has built it. That model shows that
 * the replicas agree on a generation's first batch, so here its base is chosen once.
 *
 * Each of these macros breaks the protocol in one way, and must make the assertion fail:
 * COMMIT_ON_TWO_DISKS, IGNORE_PROMISES, ACKNOWLEDGE_AFTER_PROMISE, RECOVER_FROM_TWO_PEERS, PROMISE_ALONE,
 * ANY_VOUCHER.
 */

#ifndef GENERATION_COUNT
#define GENERATION_COUNT 2
#endif
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 2
#endif
#define HONEST_COUNT 3

/* Entries are numbered from 1 in the order of (generation, index). 0 is the empty store. */
#define LAST_ENTRY (GENERATION_COUNT * ENTRY_COUNT)
#define generation_of(entry) (((entry) - 1) / ENTRY_COUNT)
#define is_first(entry) (((entry) - 1) % ENTRY_COUNT == 0)
#define NO_PROMISE 255

#define at(generation, replica) (HONEST_COUNT * (generation) + (replica))
#define next(replica) (((replica) + 1) % HONEST_COUNT)
#define previous(replica) (((replica) + 2) % HONEST_COUNT)

/* A bit for each entry in the chain that ends at an entry; 0 until the entry is built. */
byte chain[LAST_ENTRY + 1];

/* What has been sent: the tip promised on entering a generation, and the tip acknowledged in it. */
byte promises[GENERATION_COUNT * HONEST_COUNT] = NO_PROMISE;
byte acknowledged[GENERATION_COUNT * HONEST_COUNT];
byte stale_acknowledged[GENERATION_COUNT];

/* The disks. */
byte generation[HONEST_COUNT];
byte tip[HONEST_COUNT];

/* Replica 0 loses its disk, and then needs the answers of the others: a bit for each. */
#define ALL_ANSWERS 6
bool has_restarted;
byte answers = ALL_ANSWERS;
/* With ORDERLY_STOP, replica 0 may first stop in order. Its record names the liar and, by symmetry, replica 1. */
#define NO_RECORD 255
byte recorded_tip = NO_RECORD;
byte recorded_generation;
bool has_record;
bool is_vouched;
/* A bit for each peer that has heard from no process after the stopped one. */
byte vouching;
#ifdef ANY_VOUCHER
#define is_voucher(r) true
#else
#define is_voucher(r) ((r) == 1)
#endif
byte committed;

#ifdef RECOVER_FROM_TWO_PEERS
#define has_recovered(r) ((r) != 0 || answers != 0)
#else
#define has_recovered(r) ((r) != 0 || answers == ALL_ANSWERS || is_vouched)
#endif

#define is_certified(entry) ((entry) == 0 || chain[entry] != 0)

#ifdef IGNORE_PROMISES
#define may_start(g, base) true
#else
#define may_start(g, base) ((g) == 0 || \
    (promises[at(g, 0)] <= (base)) + (promises[at(g, 1)] <= (base)) + (promises[at(g, 2)] <= (base)) >= 2)
#endif

#ifdef PROMISE_ALONE
#define is_durable_on_quorum(r) true
#else
#define is_durable_on_quorum(r) (generation[next(r)] >= generation[r] || generation[previous(r)] >= generation[r])
#endif

#ifdef ACKNOWLEDGE_AFTER_PROMISE
#define may_acknowledge(r) true
#else
#define may_acknowledge(r) (generation[r] == generation_of(tip[r]))
#endif

#ifdef COMMIT_ON_TWO_DISKS
#define is_acknowledged(r, entry) true
#else
/* A peer that has answered the new process of replica 0 has dropped the acknowledgements of the old one. */
#define get_acknowledged(r, peer, g) \
    ((peer) == 0 && ((answers >> (r)) & 1) == 0 -> stale_acknowledged[g] : acknowledged[at(g, peer)])
#define is_acknowledged(r, entry) (get_acknowledged(r, next(r), generation_of(entry)) >= (entry) \
    || get_acknowledged(r, previous(r), generation_of(entry)) >= (entry))
#endif

inline take_step(r, entry) {
    if
    /* Voter.isWellFormedStart. Here entry is the base, and the generation's entries follow it. */
    :: chain[ENTRY_COUNT * generation[r] + 1] == 0 && entry <= ENTRY_COUNT * generation[r] &&
            is_certified(entry) && may_start(generation[r], entry) ->
        for (index : ENTRY_COUNT * generation[r] + 1 .. ENTRY_COUNT * (generation[r] + 1)) {
            chain[index] = chain[entry] | (1 << index);
            entry = index
        }

    /* Store.advanceTip */
    :: entry > tip[r] && is_certified(entry) ->
        tip[r] = entry

    :: entry == 0 && generation[r] + 1 < GENERATION_COUNT ->
        generation[r]++

#ifdef ORDERLY_STOP
    /* Agreement.shutDown, and the next start. */
    :: r == 0 && entry == 0 && !has_restarted && recorded_tip == NO_RECORD ->
        recorded_tip = tip[r];
        recorded_generation = generation[r];
        has_record = true;
        vouching = ALL_ANSWERS;
        answers = 0
#endif
    /* Any earlier tip stands for an old disk. */
    :: r == 0 && !has_restarted && entry <= tip[r] && is_certified(entry) ->
        has_restarted = true;
        is_vouched = false;
        answers = 0;
        has_record = (entry == recorded_tip);
        generation[r] = (has_record -> recorded_generation : 0);
        tip[r] = entry;
        for (index : 0 .. GENERATION_COUNT - 1) {
            stale_acknowledged[index] = acknowledged[at(index, r)];
            acknowledged[at(index, r)] = 0
        }

    /* Recovery.java */
    :: entry == 0 && r != 0 && ((answers >> r) & 1) == 0 ->
        answers = answers | (1 << r);
        is_vouched = is_vouched || (has_record && is_voucher(r) && ((vouching >> r) & 1));
        vouching = vouching & ~(1 << r);
        generation[0] = (generation[r] > generation[0] -> generation[r] : generation[0]);
        tip[0] = (tip[r] > tip[0] -> tip[r] : tip[0])

    :: else -> goto end_step
    fi
}

/* Sending more, and committing sooner, can only add violations. So these happen as soon as they may. */
inline send_and_commit() {
    for (r : 0 .. HONEST_COUNT - 1) {
        if
        :: tip[r] > 0 && has_recovered(r) && may_acknowledge(r) ->
            acknowledged[at(generation_of(tip[r]), r)] = tip[r]
        :: else
        fi;
        if
        :: has_recovered(r) && generation[r] > 0 && is_durable_on_quorum(r) && tip[r] < promises[at(generation[r], r)] ->
            promises[at(generation[r], r)] = tip[r]
        :: else
        fi
    }
    for (entry : 1 .. LAST_ENTRY) {
        /* Appender.countCommittedAppends */
        for (r : 0 .. HONEST_COUNT - 1) {
            if
            :: tip[r] >= entry && generation_of(tip[r]) == generation_of(entry) &&
                    generation[r] == generation_of(entry) && has_recovered(r) && is_acknowledged(r, entry) ->
                committed = committed | (1 << entry)
            :: else
            fi
        }
        /* The chain of an entry holds every committed entry before it. */
        assert(chain[entry] == 0 || (committed & ((1 << entry) - 1) & ~chain[entry]) == 0)
    }
}

active proctype group() {
    byte r, entry, index;
    do
    :: atomic {
        select (r : 0 .. HONEST_COUNT - 1);
        select (entry : 0 .. LAST_ENTRY);
        take_step(r, entry);
        skip;
        d_step {
            send_and_commit();
            skip
        }
end_step:
        r = 0;
        entry = 0;
        index = 0
    }
    od
}
