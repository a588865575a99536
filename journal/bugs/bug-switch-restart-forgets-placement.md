# Flows of a restarted switch returned as new flows

**Found by** a model-made tester. An ingress switch restarted while its domain changed leaders, with one link down. A pinned flow was installed on another path,
and a diverse flow got none, although one was left.

**Cause.** A restarted switch cannot confirm the log, so the new leader discards its flows and the parent sends them again. Both then took them for
flows that had never been placed: such a flow is not pinned yet, and gets all its paths or none. Flows between domains had the same fault.

**Fix.** The parent keeps the revision of a flow's last placement when the source has forgotten the flow, and sends it with a delegation.
Keeping the flows in the domain instead would let old disks reinstall a deleted flow.

**Cost.** One field in `Ingress`.

**Test.** `IngressRestartTest`.
