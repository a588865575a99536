# Runs at the flow limits

Model-made runs of real processes from `bulkhead init`, all on 4 cores of a shared machine, without the optimizing compiler, and one run each. Two domains of one or two switches.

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
