# Checking a recovered liar

## Problem

A Hello shows hops and ingress paths, but not whether the latencies, SRLGs and capacity behind them were true. After `false_costs`, paths
stayed above their bound and links overloaded. A released region compared its state only with the top group's, although it had lied to its
children too: `region-forge` and `region-censor` ended with 821 and 305 violations.

## Options

Only the last was built.

| Option | Against |
| --- | --- |
| Move every flow through the released child | It moves healthy flows, and takes capacity from others. |
| Store each leg's latency in its path, and list the legs in a Hello | Every record grows, old records lack the values, and a region would have to store its children's too. |
| Keep a table of legs in the parent, which children update | It adds messages to a storm, and needs garbage collection on both sides. |
| **Ask all children on a path, in the background** | A pass over the child's flows after each new session. The negotiation and the stored data are unchanged. |

## Overbooking

A domain cannot tell an overbooked link from one over which a flow is moving, since both versions count. So it reports only the capacity that
its own flows leave, and each tier subtracts its live paths, of which a flow has one version. The tier at which the sum turns negative evicts its
newest paths. A path is withdrawn only after a search has failed, which tests the link a second time.

## Failures

- The top group's first inspection reached a released region together with the order to end its children's sessions, and then waited 2.1 s
  for a reply that could not come. A round now ends for a child whose session has.
- The lab's liar told the truth in its replies, so an inspection corrected it before the latency audit could find it. It now lies there too.
