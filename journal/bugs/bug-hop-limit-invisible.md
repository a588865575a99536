# A domain's hop limit was not visible

- **Found by** a model tester.
- **Symptom:** a domain at the limit raised no alarm, and `bulkhead_domain_hops` could stay below it.
- **Cause:** only the switches' tables had an alarm, and the gauge omits the dormant hops of plans, which count.
- **Fix:** the alarm `hop_limit_reached`, and the gauge `bulkhead_domain_dormant_hops`.
- **Test:** `SwitchCapacityTest.heapLimitsHopsButAdmitsFlowsThatShareRoute`, for the alarm.
