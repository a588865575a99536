# Station LANs, any IP traffic and Ethernet streams

## Problem

A model-made trial of 0.4.0 as a utility's network, on Open vSwitch with Linux hosts: a device in an ordinary /24 delivered 0 of 91
packets, GOOSE 0 of 50, multicast phasors 0 of 100, and datagrams of 3,000 bytes 0 of 149. Hand-written OpenFlow 1.3 entries carried all
of these. They were for one switch and no controller, so the work was to fit them into rerouting, adoption and containment, without a cost for
the flows that exist.

## A match that needs several entries

A flow between two LANs needs an entry for each pair of prefixes, twice that with fragments.

| Option | Verdict |
| --- | --- |
| Repeat the actions in each entry | Up to 128 entries change in a reroute, not atomically, and a standby doubles them. Every user of "the flow's entry" would change. |
| Require one prefix on each side | The natural default, a whole LAN, would be an error. |
| **Classifiers that write a tag, and one entry that matches it** | Chosen. A reroute still changes one entry, and replication does not depend on the match. It costs a second lookup, and 58 bits of metadata. |

The tag is a hash of the match, so nothing allocates or logs it, and adoption can check that it has read all classifiers. A flow of one port
between two untagged hosts keeps its entry and its records byte for byte, so an upgrade rewrites nothing.

A flow and its replacement can need the same classifier, for example when `allow_fragments` is set. Keyed by flow, the removal of the old
one would delete the new one's entry, so classifiers are keyed by their match, with a list of owners.

## Overlaps

"The most specific flow wins" is unsafe: a refused flow has no entry, so its packets would enter the wider flow. Overlaps are refused.
One decision tree over all flows replaces the hash map of exact matches. Two simpler indexes were rejected on paper. A hash map for each
combination of masks needs a projection for each pair of combinations. A sorted set scans all sources below a wide one: 60,000 flows from single
hosts and 60,000 from the whole LAN would take 3.6 billion comparisons. A tree that only splits on bits has the same worst case; the bits that a whole subtree
has in common remove it. `MatchIndexTest` has that input.

An orphan is a flow too. A flow that overlaps one is refused as `orphan`, or it would show as installed while its packets took the orphan's path.

## Restoring a stream's header

A label destroys the EtherType, the queue overwrites the destination address, and a last hop the source address. OpenFlow 1.3 cannot copy a
field, so the egress needs an entry for each stream, and the packet must name it.

| Option | Verdict |
| --- | --- |
| Declare streams in `network.json` | A new GOOSE flow would need `network apply`. |
| A third label | Hops accept only the bottom of the stack, which keeps a neighbour from adding labels. It would also change the MTU and the meters. |
| The hop's address in the source MAC | No allocation, but each stream would need a configured source address, and would break when its device is replaced. |
| The route label, marked by a traffic class | A neighbour chooses the traffic class, and could reach a stream's entry through another route. Local flows have no route. |
| **The header is part of the route, and the last domain gives it a label** | Chosen. Hops are already logged, synchronized, surveyed and expanded by regions. It costs routes that streams cannot share. |

The last hop must keep the source address of data, yet give probes its own, or a liar could spend another route's probe meter. The first
version added an entry for data above the hop's. Between the two writes, frames would have had a wrong source, so the added entry now takes the probes.

## What else had assumed one host on one port

- A packet to an unlisted address, if dropped after its hop's meter, would count as loss: any host could have had
  a healthy leg blamed with a ping sweep. So such packets leave with the gateway's own address, which no device takes.
- Port counters, port findings and the check of a port's speed were keyed by endpoint.
- A stream's match does not name its receiver, so a domain that adopts one may later be told another.
- No probe passes a classifier or a stream's entry. A switch's rejection of either now withdraws the flow.

## Fragments

Passing fragments by default would open every port between two hosts to fragmented datagrams: the trial sent 47 of 47 to port 161 through a flow for
another port. Only a vendor extension shows the first fragment's port. So a flow must ask for them, and existing flows keep their meaning.

## Mistakes

- The index took a reverse direction's request before its endpoints were swapped, so a real batch accepted what its dry run refused. `SubmitTest` found it.
- The simulator had one endpoint on each switch. With two, 7 of 60 seeds found that a bidirectional 1+1 flow within one switch labelled its packets.
- One more seed in 200 found that a flow within one switch, which left its diversity group and asked for diversity, was refused for good:
  the domain kept the parent's path, and only a path of its own can say that it needs no standby.
- `protocol` was first a `oneOf` in the OpenAPI description, which took the enum from generated clients. It now lists all 256 numbers.
