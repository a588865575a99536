# Commands reported what they had not done

**Found by** a model-made tester, on real processes and by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `flow export > FILE` on a full disk wrote 176 of 500 flows, and exited with 0. Every other command lost output alike. | `PrintWriter` and `System.out` both swallow errors, and picocli's writer hides the second's flag. | The root command writes to `System.out` directly, and checks it after every subcommand. `token create` revokes a token whose secret was lost. |
| A failed `flow export FILE` destroyed the earlier file. | It truncated the file first. | It writes and syncs a temporary file, and renames it. |
| Importing an export revived a flow that had been deleted before the export. | A pending delete looked like a pending put. | A flow has `delete_requested`. Export omits such flows, and import takes no rule from them. |
| `flow put --wait 2m` stored the flow and exited with 1. | A gateway accepts a wait of at most 60 s. | The client waits in parts. Any other error after the put says that the flow is stored. |
| `flow import --wait` counted a deleted flow as installed. It and `flow put` exited with 0 while a flow was still pending. | `installed` was the remainder of two counts. | One listing gives all counts. A wait that ends with a pending flow exits with 4, as that of a drain does. |

**Cost.** A command whose reader closes the pipe early, as `head` does, can exit with 1. `flow export FILE` needs write
access to the directory. The Java record `Flow` has one more component.

**Tests.** `ScriptedGatewayTest`; `FlowFilesTest.replacesFileOnlyWhenCompleteAndKeepsItsLinkAndPermissions`;
`FlowApiTest.distinguishesPendingDeleteFromPendingPut`.
