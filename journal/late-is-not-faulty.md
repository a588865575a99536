# Late is not faulty

Overload and lying share one signal, time. A model-made design review listed seven timers that turn an honest domain's delay into a verdict, and each verdict added work.
A model-made study on 20 machines had 8 to 10 honest domains made a last resort in three of six runs.

## The rules

| Timer | Before | Now |
| --- | --- | --- |
| A transit domain's deadline | Cancelled the update. The flow was refused for 1 s, and began again. | Starts a search around that domain, repeated in each deadline. If it finds nothing, the flow shows as refused, and the update goes on with the timeout of an endpoint's domain. |
| The wait for a grant | Charged to the tightest transit domain | Kept apart. It only brings that search forward. |
| A hold that is lost after its grant | Charged the update's whole age, and paused the flow | Charged the rounds that must be repeated |
| A missed round, in any tier | Made the domain a last resort for all flows | Only if it was idle: silent, or past the request without an answer (`Deadlines.getIdleNs`) |
| A lag of 1 s | The same | Only with 1 s of silence, or 3 s without any acknowledgement |
| A child's silence | Real time, up to what the other children had applied | The same on the children's clock |
| The first probe | 750 ms on the children's clock, which follows acknowledgements that need no switch | Also the stalls that most domains' counter reads show, as for overdue packets |
| A parent replica's heartbeats, at a child or gateway | 2 s | 10 s while another replica is heard |

The first rule replaced `hasTotalLimit`, which let only the retry of a refused flow wait, and only for a domain that acknowledged nothing.

## In a region

A region gives a domain 500 ms for a Reserve and 600 ms for a hop, so that it can answer within the parent's deadline. No flow through a slower domain was ever installed.
Waiting longer would stall the region's acknowledgements, which are in order, for all flows. So both timeouts stay, and the flows that need the domain get a second way:

- After a negotiation has failed without a dropped domain, the flow negotiates once more with `waits_for_late_domains`. A domain that is not idle then has 2 s, and no tier takes a region that waits for idle.
- The region acknowledges a hop that waits in a backlog, reports its route as late, and later as confirmed. An outer region passes both reports on.
  The update waits, and after three quarters of a deadline a search around that domain starts, as for an overdue child. At first the report cancelled the update, and a hop of 0.8 s then cost 3.3 s instead of 1.3 s.
- Such a flow shows as refused 1.5 s after it lost its path, and no longer when the region first drops the domain. A later time is impossible: until it answers, a slow region
  sends the same messages as one that stalls, whose flows must be told within 2 s.

A domain of a region still completes nothing if a round takes it over 2 s, or a hop over 3 s.

## What keeps a liar contained

- **An overdue update yields.** It is cancelled, as before, once a flow has been refused for capacity in one of its other domains since it began, or while a member of its diversity group lacks paths.
  Refusals of retries do not count: in a full network there is always one. Before the grant, nor do those of more urgent flows, which displace a hold by themselves.
  However often it yields, that excludes no domain.
- **An incomplete search cancels.** If the search may have lacked the update's own holds, or has omitted a slow domain, a link or a region's member, the update ends as before. The next one tries
  every level of `ExclusionPolicy`, which proves whether the flow needs the domain.
- **A wait on a domain's word happens once.** It stays in the flow's history if that domain ends the update.

## Options that lost

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Charge the wait for a grant to nobody, and shorten it to 250 ms, as the review proposed | A liar then has 1.25 deadlines, and more urgent flows lose three quarters of their time in a transit domain. |
| Cancel an overdue update at any shortage | A late domain in a full network would never complete one. |
| Keep the mark for a lag of 1 s without an acknowledgement | The first slow barrier of an honest domain causes such a gap. |

## Costs

- A flow that can avoid an overdue domain needs one more round, which holds nothing.
- A liar that acknowledges in order, seconds late, costs each new flow through it one deadline. It used to be a last resort after the first.
- In a storm, a hung child is found later, by the factor by which the children's clock is slow.

## A wrong guess

We expected `markSlow` to be what collapses a small machine, as the review's simulation did. On real processes [no domain was marked](bugs/bug-starved-parent-loses-sessions.md).

**Tests.** `LateDomainTest`, with `DeadlineEvasionTest` and `CombinedLieTest` unchanged.
