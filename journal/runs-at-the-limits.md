# Runs at the flow limits

Model-made runs of real processes from `bulkhead init`, all on 4 cores of a shared machine, without the optimizing compiler, and one run each. Two domains of one or two switches.

## The widest flows

Each run put flows until the API answered 409, killed the source domain's leader and its region's, and restored the parent from a backup. After each step all flows were `installed` and `ok` within 35 s, and no process exited.
Domains had the default heap. The figures are the largest live heap of a leader after a step.

| Flows | Tiers | Parent's heap | Limit that was reached | Domain | Region | Parent |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| 3,602 streams of 9 receivers with IDs of 34 characters | 2 | 2 GiB | the domain's | 213 MiB | | 386 MiB |
| 1,351 diverse streams of 16, with 41 characters | 2 | 2 GiB | the domain's | 191 MiB | | 344 MiB |
| 585 diverse streams of 16, with 64 characters | 3 | 1 GiB | the parent's | 122 MiB | 115 MiB | 230 MiB |
| 8,106 diverse flows between LANs of 8 prefixes | 3 | 1 GiB | the domain's | 162 MiB | 56 MiB | 93 MiB |

Two earlier runs [failed](bugs/bug-wide-flows-exhaust-domain-heap.md), and changed the weights. The limits of a region and of a gateway were not reached, and no run had long `exclude_domains`.

Deployments that 0.5.0 had left stuck were restarted with this version, and installed all their flows: 15,000 between LANs in 41 s, 45,001 after a restore in 55 s, and 3,400 streams of 16 receivers in 90 s.
The last is far above today's limit, and needs a larger heap for its domain to be stable.

## Does a failed listing hide a loss?

Overloaded runs had ended with up to 119,996 `flow_missing`, and nobody had read the parent's store.

A parent of 1 GiB was filled to its limit of 37,449 flows, and then ran a tenth of the time for 60 s while four clients modified flows. All five listings failed with 503, and none came back short.
All four replicas were then killed. Each disk had every acknowledged flow at its last acknowledged revision or a later one, and so had both gateways' listings after the restart.
The lab's judge reports every flow that a failed final listing has not reached as `flow_missing`, which explains the symptom. The stores of the full-size runs are gone, so for those this stays an inference.

## Plans at the limit

The same parent, with `plan_budget` 64 and a link in eight SRLGs:

| Flows | Plan entries | Leader's live heap |
| ---: | ---: | ---: |
| 12,000 | 96,000 | 175 MiB |
| 37,449, the limit | 0, since no risk fits the remaining budget | 153 MiB |

So an entry took less than the assumed 3.5 KiB, and plans gave way to flows. These routes have one link. The default heap of 4 GiB was not run.
