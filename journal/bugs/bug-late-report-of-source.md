# A source's late report shut a working path

**Found by** the simulator, in a model-made run of seed 83001587.

**Symptom.** A link was cut for 100 ms while the parent was paused. 2.2 s later the parent removed the hops of a path that was forwarding (`FAIL_STATIC`).

**Cause.** The parent believed a source's report of a failed route however late, since a source never selects that route again. But a source reports ahead of its log. Its leader was
deposed in between, and the next one kept the path.

**Fix.** After a source's late report the parent asks again. It removes the route if the same session answers, and moves the flows make-before-break if none does.

**Failed attempt.** Believing only the answer, as for a transit domain. A source forgets a route with its last path, so the answer omitted it, and shut flows stayed `ok` (basic seed 118).

**Cost.** One more round trip before a route is removed after a late report.

**Test.** `UnloggedFailureTest.lateReportOfASourceShutsNoWorkingPath`, and `lateReportOfASourceThatHasRemovedThePathStartsARepair` for the failed attempt. The seed itself draws other faults since other changes.
