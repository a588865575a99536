# Messages and store entries in parts

**Problem.** A Hello, the Commands that answer it, a report and a store entry each grew with the flows, and each had a fixed limit: 8 MiB from a child, 32 MiB to one, and 72 MiB between
the parent's replicas. A model-made tester reached the first two [with accepted flows](bugs/bug-large-state-ends-sessions.md), and the session then never opened again.

## Messages

| Option | Result |
| --- | --- |
| Omit the refusal texts and `destinations` from a Hello | Not built. It moves the limit, and an orphan needs its whole request. |
| Derive the flow limit from the message limit | Not built. It would be 8,000 of the widest flows, and a deployment beyond it would stay stuck. |
| Raise the limits | Not built. A child's allowance is charged after a message, so a Hello of 40 MiB would delay the next report by 28 s, which ends the session. Two bytes of a liar's message can also become 200. |
| Split each kind of message by its fields | Not built. The order of a Commands' fields and the completeness of a Hello are premises of the controllers, and each new field would need a rule. |
| Compress | Not built. The four replicas would need byte-identical compressors. |
| Split the encoded message, and deliver it whole | Chosen: `MultipartConnection`, one class for domains, regions, the parent and gateways. |

A message above 4 MiB travels in parts of 512 KiB, of which four are unacknowledged at most. So no queue below the controllers holds more, and the sender pays its allowance before the message takes effect.
The last part is acknowledged when a worker has decoded the message, which keeps later messages behind it.

**A liar's memory.** A group keeps one incomplete message for each child. Before it decodes one, it scans the bytes for the size of the objects, and closes the connection above 2 KiB for each flow that the group can hold,
or 5 KiB in a recovery, and at least 256 MiB. A crafted message of 8 MiB could already take about that minimum. The limit cannot follow the flows that the log has for the child: after a loss of state the log lacks them.

**Cost.** The parent's thread computes the size of each message to a child, which the encoding thread did before. A child's rate stays 1 MiB a second after a burst of 12 MiB, so a large Hello takes that long, and a recovery asks for two.

## Store entries

An append above 4 MiB becomes several entries of the chain, and so do the records that compaction carries. The format is unchanged: replicas sign only an append's last entry, so no tip is inside one.
The first version let a replica countersign any entry that a peer had endorsed, so one liar could have made half an append durable. `LargeAppendTest.endorsementOfAnInnerEntryMakesNoTip` covers that.
The Raft groups already cut their batches into entries.
