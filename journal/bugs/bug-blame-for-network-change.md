# Honest children were quarantined for a change of the network

**Found by** a model-made tester, on real processes. The manual listed one case as a limit.

**Symptom.** Moving an endpoint to another domain quarantined the first one, and so did moving a border switch. A carrier could not remove a link before the utility, and was
quarantined if it did so afterwards, or if it had a new port first.

**Cause.** Groups change their inventories at different times, and the parent takes a port, an endpoint or an SRLG that it does not know for a lie.
The command avoided that by an intermediate inventory with the old and the new elements, which cannot hold one endpoint in two domains, and
does not bind a carrier.

**Fix.** Each Welcome lists what the parent gives the child, and the child removes everything else from its reports. It also stops advertising
ports whose sites, as the parent has them, are too far apart for its latencies. The parent's checks are unchanged. The intermediate inventory is
gone, and a carrier's file may omit a link of its boundary file.

**Rejected design.** A child could declare that its inventory differs, and the parent could then ignore its invalid claims. Every liar would declare it.

**Cost.** The Welcome has a new field. A change restarts the parent's controller once instead of twice.

**Tests.** `NetworkChangeTest.childIsNotPenalized*`; `InventoryUpdateTest.externalDomainMayOmitALinkOfItsBoundaryFile`.
