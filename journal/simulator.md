# The deterministic simulator

## Problem

Failures that need two or three faults within a few milliseconds of each other do not show up in runs of real processes,
and cannot be replayed when they do.

## Choices

- **Real driver and switch, modelled Raft.** Resynchronization is where other controllers lost rules, so the OpenFlow driver and
  the switch's pipeline are the real ones. Ratis has threads of its own, so the log is a model of its guarantees.
- **Table walks plus a few packets.** Each table change rewalks the flows that cross that switch. That cannot see a packet in
  flight, so each flow also sends one just before its ingress switch changes: the packet that a short drain would lose.
- **A subset of the faults per seed, and gaps drawn on a logarithmic scale**, so that faults land between an update's steps.
- **Polling for quiescence** instead of a fixed wait, which keeps a seed at about 16 ms of CPU.

## What it found

The controllers' unit tests passed throughout.

| Rate | Violation | Cause and fix |
| --- | --- | --- |
| 3 in 200 | FailStatic | A cut-off border switch was taken for dead, and its healthy routes were failed. Neighbours now judge its ports. |
| 1 in 200 | Completeness | A repair changed no least cost, so the parent never retried. The domain now advertises after every repair. |
| 5 in 4,000 | WholePath, Completeness | Hello gave a stale status while the ingress switch was silent. Added `IngressStatus.unconfirmed`. |
| 1 in 4,000 | NoOverload | A delete was acknowledged while the silent switch still sent. Added `Report.removed_flows`. |
| 8 in 12,000 | Completeness | A flow lost to another update's holds, whose release woke nobody. Waking on every release would make retries wake each other, so it is done at most every 4 s. |
| 8 in 40,000 | NoOverload, WholePath | Four were traced. A failed path on a silent switch kept loading its first boundary link (2); an apparently dead switch still used a path that needs no interior link (1). Retiring paths are now logged and stay reserved. The fourth is a documented limit, and the check excuses it. |
| 5 in 47,000 | Completeness | After a liar recovered, it kept a path that the parent had given up, and each waited for the other. The parent now replans such a flow. |
| 3 in 47,000 | FailStatic | A fault of the check. A disconnected switch saw only the net effect of a move and a failure. The check now excuses that case. |
| 1 in 100,000 | Completeness | Repeated switch reboots had damped links for 30 s. The limit is now 6.4 s. |
| 1 in 100,000 | FailStatic | A new path failed between its adoption and its programming, and the healthy old one was removed. The move is now rolled back. |
| 1 in 75,000 | an exception | A port number with its highest bit set overflowed into a valid one. |
| 1 in 75,000 | NoOverload | A fault of the check. It counted the full rate beyond an unused hop that was metered at 1 kbit/s. |

With these fixes, seeds 1 to 100,000 all passed at commit 87e668c, in 8.6 minutes on 4 threads (16 ms of CPU each).

## What it is not good for

Run at the size of `wolders`, the fiber cut took more than 300 ms of virtual time although CPU time is free. That was the
fault model: with 1% of messages delayed by up to 40 ms, a barrier across a hundred switches nearly always meets one. Without
the spikes, with 50 to 200 µs per message and 1 to 5 ms per commit, 96% of the 41,300 updates were adopted within 50 ms
and over 99% within 60 ms. That was the protocol's floor before the parent and the domains paced their batches, and a warning: one slow switch delays its whole domain, because
confirmations are in order.
