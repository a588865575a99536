# The console broke at the first click, and acted on states that nobody had seen

**Found by** a model-made tester, in a browser. The browser tests did click rows and submit forms, but none looked at the
banner afterwards, and the next poll filled in the details that they waited for.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Any selection left a permanent "task is not a function". | One call lacked the name of its view. | It has it. A selected element that no longer exists raises no banner either. |
| Delete hit the flow that was selected before. | The old details stayed until the new ones arrived. | A selection clears them at once, and a late response is dropped. |
| Delete and Release ignored another operator's change. | They had no condition. | Delete sends the revision shown. Release reads the domain again, and compares it. |
| Without the parent, the map stayed green, and the table kept the rows of another filter or said that none matches. | Only state labels turned grey. | The map and the counts do too, and the table says that the flows are unknown. |
| An undrain without a drain, and a failed acknowledgement, looked like successes. | The API accepts the first. The next poll cleared the error of the second. | The form checks first. The acknowledgement has its own message. |
| A drained link showed as "up" in another browser, and a cut or SRLG-drained one as "in service". | The topology had no drains, and the drain panel took the absence of a drain for health. | The topology has `drained`, which the map and both panels show. |
| "Done" had a wrong count. | It counted events, not flows. | The header shows the time of the last change. |
| Two consoles after a double click; "revision '0'" for an existing ID; 4 µs as 0.00 ms; no explanation for a revoked or quoted token. | | Each is handled where it arises. |

A form that is submitted again after a lost response now repeats its `Idempotency-Key`, since its condition would otherwise fail.

The first version of this fix compared the times of evidence too. A region's report corrects those by milliseconds, so a
second model-made tester got a false conflict for every release of a domain in a region. Selecting such a domain also filtered
the table by it, which the API rejects. The comparison now omits the times, and the table drops a filter that is rejected.

The comparison has since become [a condition of the API](../credentials-and-copies.md#naming-the-subject).

**Cost.** None measured.

**Tests.** `ConsoleIT`, from `showsNoErrorAfterSelectingAndSubmitting` on.
