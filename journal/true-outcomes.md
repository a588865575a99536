# True outcomes in the command line and the console

## Problem

Model-made reviews found clients that said more than the parent had said.

| Client | Said | Was true |
| --- | --- | --- |
| `flow delete` | "Deleted", exit code 0 | The delete was stored. The flow forwards for as long as its ingress switch is away. |
| `flow import` | exit code 0 | The rows were stored, and some flows were then refused. |
| `flow import` of a sheet sorted with its header | "0 invalid" | Up to 49 flows above the header counted as a title. |
| `flow put` of a stored ID | the new flow | It had lost each rule that the options omitted. |
| Console | `drained` | The topology's flag means that a drain exists, also one that is blocked. |
| Console | "Forwarding: no" | The health was `unknown`, and the flow probably forwarded. |
| Console | an acknowledged alarm | A new alarm had moved under the pointer, and took the click. |

## Decisions

- **Wait by default,** and share one mapping to exit codes. A script that needs only durability passes `--wait 0s`.
  This breaks scripts that delete a flow whose source domain is down and expect 0. No exit code can serve both them and the user who takes 0 for "stopped".
- **`flow put` creates.** The other option was to reject only a put that drops a rule or changes the match. It breaks fewer scripts, but a put that
  names every rule can still overwrite a colleague's bandwidth. An equal put stays a success, so a script can run twice.
- **A line above the header is a flow if two of its four typed cells parse** (protocol, port, bandwidth, latency). Requiring a valid flow would skip one with a
  typing error; one cell would reject a title with a year in the wrong column.
- **A short last row without a line end is an error.** A cut inside the last cell of a complete row looks like a file without a final line end, which editors write, and
  cannot be found.
- **The reader keeps the content in a rope, and decodes it as a stream.** It had three copies, so 513 MiB met the heap's limit before its own.
- **An acknowledgement has a dialog that names the alarm.** Keeping the rows in position under the pointer is done too, but is not enough alone: the details above the list change
  their height. Ignoring clicks for a second after a move was rejected, since it only makes the mistake less likely.
