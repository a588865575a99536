# The update protocol, and what a controller logs

## Problem

The starting design has five steps: reserve and log, prepare, verify, commit, retire. Its prepare both negotiates (a domain may
reject a leg) and installs, after the parent has logged the version. On the reference network a capacity-blind reroute overloads
376 links, so rejections are common in exactly the storm that matters, and each would cost two log commits.

## Options

None of these was measured against the others; the choice was made from the count of sequential commits.

| Option | Sequential commits for a flow with r rounds | Why not |
| --- | --- | --- |
| Log the version, then prepare with rejections | 2r + 2 | Every rejection pays for two commits, and must be undone durably. |
| The parent picks advertised legs; domains only admit routes | 3, if nothing is rejected | Capacity inside domains is tight, so a second, per-flow mechanism is needed anyway. |
| **Negotiate with soft holds; log once the paths are agreed** | 3, for any r | Chosen. |

Negotiation is unlogged: a domain holds legs in its leader's memory, and a lost session cancels the updates that held anything in
it. The parent does not log before the prepare either. A new leader knows nothing of prepared routes, so its synchronization
removes them, and no traffic can be on them. The parent's one write comes before the commit.

Because legs are known before the prepare, a route can be identified by its content, and shared. A route includes its last leg and
endpoint, which makes the third label unnecessary.

## A store, not a replayed state machine

"Decide, log, apply" has every replica apply records to the same structures. Here followers keep only bytes, and the leader changes
its memory first and acts on the commit callback. That is one code path, not two; followers cost almost no CPU in a storm (there
are 82 of them on the one test machine); and snapshots, backups and format versions exist once for both tiers. The price is at
failover: the new leader parses the whole store, with a cold JIT compiler.

## Details that looked right and were not

- **Logging paths that drain.** A first draft stored them in the flow's record. Rewriting each record after its drain would double the
  writes; not rewriting it leaves a route label in the log after that label's reuse. They are not logged, and a new leader instead
  waits one drain time before it opens sessions.
- **Resending a commit after a failover.** The specification that it was planned for may have been replaced by then. The child's Hello
  comes after fencing, so it proves whether the commit arrived; if it did not, the offer is withdrawn and planned again.
- **Counting what a source sends from its ingress entries.** A cut on one flow's first leg then looks like loss on the route, and moves
  the route's other flows. The source counts at the boundary port instead.
- **Releasing a hold after a reserve in one message.** The child applies releases first, so the hold would leak. Reserves are now the last
  thing that a step queues.

## Model

`controller/src/test/resources/models/update.pml` has two leaders, an ingress with an active and a standby path, a transit domain, a
link failure and packets. Spin finds no error in 434,814 states, with one update for each leader, and finds one for each of nine deliberate
defects. `REMOVE_DURING_COMMIT` is the fault of 0.2.0, whose model had no link failure and so could not show it.

Two transit domains did not finish in a minute, nor did one until the model dropped the state of a leader that both domains have fenced.
One draft passed with every defect, because a wrong count kept its leaders from ever starting an update. The defects are the model's own test.
