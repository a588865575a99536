# The console showed unknown states as known, and acted on unseen ones

**Found by** a model-made tester, in a browser.

**Symptoms.**

- A stream of unknown state showed "forwarding to 0 of 3 receivers", and a delete that was not yet confirmed "Forwarding: no".
- "Switch to standby" moved a flow back if another operator had switched it since the dialog opened, and named no receiver.
- A selected link that was down had the colour of an active path, and the table's filter outlasted the selection.
- On a low screen, a form's error was out of view. "Already exists" named no way out.

**Cause.** The API's `forwarding` is false also for an unknown state. A switchover changes no revision, so it had no precondition. The others were omissions of the page.

**Fix.** The table counts unknown receivers apart. A switchover takes `unchanged_since_ms`, which the parent compares with the flow's latest change, and the dialog shows the receiver and both paths. A form's error and buttons stay at its bottom edge.

**Rejected.** Reading the flow again before the request: that leaves a window, and two paths inside one domain can look the same.

**Cost.** A change of the flow's health also fails the precondition.

**Test.** `ControlRoomIT.switchoverActsOnlyOnThePathsThatWereShown`, `RepairInServiceTest.conditionalSwitchoverFailsAfterAnotherOne`, and in `ConsoleIT`: `showsThatForwardingOfAStreamOrAPendingDeleteIsUnknown`, `showsErrorAndRejectedFieldOnALowScreen`, `selectedLinkThatIsDownKeepsItsColourAndItsFilterEndsWithTheSelection`.
