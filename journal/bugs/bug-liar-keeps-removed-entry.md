# A deleted flow's shut entries were still in a switch (open)

**Found by** seed 88100433 of the simulator, which takes another course since.

**Trace.** A lying source confirmed the removal of a flow's earlier match, and withheld it from its switch. The parent purged that flow. The liar and another domain then lost their disks, so the source adopted the entry,
and the parent began a recovery. There an entry without a request is an orphan, which only an operator removes. Its hops were retired, but had not gone yet, so its route did not count as broken. The simulated liar wrote the
entry back when it turned honest, which also ended the checker's exemption for it. The flow's later delete concerned another key and another source.

**Not fixed.** Nothing that the parent still has links the entry to the flow. Removing an orphan whose hops all have the rate of a retired route would end this case, and was not tried.
