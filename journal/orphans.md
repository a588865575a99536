# Lost state: remove nothing on a guess

## Problem

A leader of the top group removed what its log lacked, after guessing whether that log was old. No guess is right while a switch is unread, so each fix had added one:
`ForeignRules`, `UnusedElements`, `mayHaveLaterRules`, `skipLostLabels`, `isRecentLabel`. Seven pinned tests remained, and a restore removed every later flow.

A model-made sweep returned every group to old or empty disks, with random disconnected switches and restarts of the parent. In 800 runs, 0.4.0 lost the later flow in 211 and blocked a new
flow in 641. A model-made prototype of the rule below had 0 and 0. In its development, frozen routes cut the losses on shared routes from 83 to 34 of 160, and the rule on discarded records to 0.

## Rule

The top group recovers as a region does, with the operator as its parent. `RollbackSweepTest` is that sweep, with restores, a region's own routes, a check every 50 ms,
and a discard at the end after which no hop or reservation may remain. It passed 780 of 780 runs that development had not used.

| Decision | Rejected | Why |
| --- | --- | --- |
| A frozen route gets no command at all. | The prototype sent the higher of the surveyed and the known rate. | No path joins the route, so no rate must rise. That deleted the sum of known and excess rates. |
| A later request shows by its revision, or by a version above the log's last. | Every path that the log lacks | With intact domains, a mere reroute would become an orphan. |
| A child's own versions are judged by bandwidth, queue class and standby. | Every unknown one is later. | They have no order, and a domain repairs flows without its parent. An intact log would refuse such a flow after the domain lost its disks. |
| Reports update the orphans. | A new survey for each change | A survey ends the child's session. A liar in a region could do that twice a second, by dropping invented orphans one by one. |
| The first label is a hash of the term and the time. | A random number | The draw shifted every schedule of the simulator, and gains nothing: labels need not be secret. |
| A flow whose key an orphan has waits for it. | Keys from the clock in every generation | Five more bytes in each key and version of a storm, for a case that needs empty disks and absent children. |
| A region ignores failures of a traced route until its parent names the visits. | Keeping the visits apart | The invented visit may be the only one traced, and its failure would still be reported under the honest route's label. |

## Finds

- **Three seeds leaked hops** with three tiers (94000517, 94000811, 94002204). Two regions lost their disks around a failover of the parent. The hops after the first were disputed until its next Hello,
  and a region that finished its survey sent none. Frozen routes have the same trap. A region now compares its unread elements with its last Hello, and opens a new session when they are fewer.
- **A discarded record made its label stale,** so the next flow on the route failed it.
- **A domain sends no status for the paths of a failed route.** The first version assumed that only regions omit it, and an orphan kept a path that it had lost.
- **A region listed the paths of its old log** as if a switch had them. They hid a later modification, and would have been orphans.
- **A liar's invented prefix displaced the honest one** in a region without disks. The parent now names the leg, and the region traces again.
- **A put removed an orphan** that a restored region had under the lost key: only an entry without a key was assigned.
- **A nested region removed a flow during its key change,** in about a quarter of one test's schedules: a command for the new key overtook the deferred assignment.
- **Seed 156:** a flow waited for a survey that the removal of its match's entry did not trigger.
- **A region undid a lost modification,** as a model-made tester showed on Open vSwitch. The parent had assigned the flow while its switch was unread, so the region took the later entry for it. No flow at an unread switch is assigned now.
- **A deleted predecessor in a region's old log took its successor's match** in every survey, so the successor was never adopted. Sorting the keyed entry first fixed one seed of three.
  An entry under another key and without paths now matches no flow.

The three seeds of that last find were among 4,000 with three tiers, in a private variant in which 90% of the runs lose disks of domains and of regions, instead of 20% and 15%. None overbooked a link or moved a healthy flow.
Eight more failed on a flow's latency status. The two of them that were traced came at least 17 s after the last loss.

On real processes on four shared cores, 8,000 flows had a backup of 2,000, and every other group lost its disks. With two and with three tiers, 6,000 orphans were listed 13 s and 19 s after the restore began.
An import took 3,000 over in 3 s and 6 s, and the others were discarded in about 1 s. The four sampled flows lost no packet. Each figure is from one run.

## A deleted flow and its successor

Two seeds with four tiers, which no longer replayed, had shown a lost flow and a stalled recovery. `ReplacedFlowSweepTest` draws that situation: a flow is deleted and put again, a region returns to disks that list the
predecessor, and its domain and its outer region lose theirs at random. **57 of 360 runs failed,** 55 of them by removing the successor or its hops, some with an intact outer region. So random seeds had understated it by far.

The rule that was missing: a match never identifies a flow for a group whose log may be old. Only its parent, or a path's version, does.

| Change, cumulative | Failures |
| --- | --- |
| A deleted flow owns an entry without a key only by its path or by the parent's assignment. | 35 of 360 |
| A region assigns no flow that still awaits its own assignment. Of two listed flows with one match, it relays the first. | 12 of 360 |
| The other one stays too, and an unconfirmed key without paths is never assigned by its match. | 1 of 360; 6 of 1,560 |
| Hops stay while an unsurveyed flow starts at an unread switch. The entry with paths stands for its match, and only such an entry's key becomes a former key. | 0 of 1,560 |

The second row at first removed the other flow, which was a guess again: it can be the true one.

## What remains

- A deleted flow returns with an old log if its source has lost [the record of the delete](withheld-flows.md) too.
- A frozen route keeps the capacity of logged paths that no survey has confirmed, so a disconnected switch costs capacity until it is removed. A [dead one](bugs/bug-dead-switch-freezes-routes.md) costs less. [Confirmed paths](bugs/bug-frozen-route-reserves-twice.md) take theirs along.
- If the parent and the domain both return with old disks, and no backup is restored, a lost change of a local flow's latency bound is undone. [After a restore](bugs/bug-restore-undoes-local-modification.md) its new path is an orphan.
- A label collision is tested only with rewritten messages. If the new route fails while the orphan's switches are unread, the orphan loses its path once they are read (`LabelCollisionTest`).
- A pinned flow cannot regain a path that was lost before its domain lost its disks: no store has the links, and no switch the entries.
