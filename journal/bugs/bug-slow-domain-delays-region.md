# One slow domain delayed every update through its region

- **Found by** a model-made review; the manual listed it as a limit.
- **Symptom:** beside a domain that acknowledged after 550 ms, a flow that did not cross it was installed after 580 ms instead of 45 ms.
- **Cause:** a region acknowledges its parent's commands in order, so each waited for the slowest domain of any earlier one.
- **Fix:** once a domain has held back an acknowledgement for 50 ms, the region sends partial acknowledgements, which list the routes that still wait. An update
  with none of those goes on. Each domain on its routes has still applied all earlier commands, so freed capacity is really free.
- **Rejected:** reporting the slow domain's routes as unconfirmed sooner, which would refuse the flows that need it.
- **Cost:** a new field in reports, which an older top group ignores. A bystander can still wait 50 ms.
- **Test:** `BystanderTest.slowDomainDelaysNoOtherUpdateOfItsRegion`.
