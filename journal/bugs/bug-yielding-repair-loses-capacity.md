# A repair that waits for the parent loses its capacity to a lower priority

- **Found by:** a model-made tester, on real processes, in a domain and in a region.
- **Symptom:** after one cut, a flow of priority 5 was refused, and a narrower one of priority 0 had their only detour.
- **Cause:** a [local repair waits](bug-repair-order.md) if its links could not also carry the parent's more urgent traffic. That sum omitted the more urgent local repairs that were waiting.
- **Fix:** `LocalRouter.mustYield` and `YieldingRepairs.tryYield` add their bandwidth.
- **Cost:** more repairs wait, for up to 1 s, since a waiting repair counts on every link. The effect on a large cut was not measured.
- **Test:** `RepairOrderTest.narrowRepairTakesNoCapacityOfAMoreUrgentOneThatWaits`. The tester's script passes in both forms.
