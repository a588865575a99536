# An import widened, guessed or half applied a file

**Found by** model-made testers, with `flow import` on real processes of 0.5.0.

**How it showed.**

| Input | Result |
| --- | --- |
| A sheet without prefix columns changes a port | The flow lost both prefixes, which opened two whole LANs, or its `group_ip`. The exit code was 0. |
| `source_prefx`, or `vlan_id` for `ethernet.vlan_id` | A warning, and a wider or another match |
| The VLAN ID `010` of an IEC 61850 file, which is 16 | VLAN 10 |
| A stream that conflicts on a shared port, or `destinations` beside a stored `diversity_group` | The dry run passed, and the other rows were applied. |
| An export of a stream, after the flow got one `destination`; two rows that differ only in a stored prefix | Valid rows were rejected. |
| 1,000,000 spaces inside a cell | No end within 60 s |

**Cause.** A row was validated before its merge with the stored flow, and the merge had exceptions to keep the result valid. The command decided conflicts again without the ports of the endpoints.
The check for misspelt headings had none of the match fields.

**Fix.** A row keeps every stored field that it omits, also a stream's tag, and is validated once, after the merge. It states only its receivers and its protocol or header as a whole.
`GET /v1/endpoints` has each endpoint's `port_group`. A heading that resembles a match field is an error, and so is an IP address under an unknown heading, while the sheet has no column for it. A VLAN ID
is rejected if it has a leading zero or a letter, and its two readings differ. `100` stays ambiguous, and is decimal. The pattern for trailing spaces is linear.

**Cost.** A row that turns an IP flow with a prefix into an Ethernet stream must now clear the prefix. A column of device addresses needs a `#` before its heading. The stored flows are read before the file.

**Tests.** `MatchFormatsTest` (`rowKeeps…`, `rowIsInvalid…`, `rowWithDestinations…`, `rowsDoNotOverlap…`, `vlanIdIsRejected…`), `FlowFilesTest` (`rejectsHeading…`, `rejectsAddress…`, `readsCellWithAMillionSpaces`) and
`ScriptedGatewayTest.importChangesNothingIfAStreamConflictsOnASharedPort`. The testers' six scripts pass.
