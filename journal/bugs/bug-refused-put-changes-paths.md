# A refused put changed a flow's protection, and what its paths showed

**Found by** model-made tests of containment and of histories, on real processes.

**Symptom.** A put that was refused took the second copy from a `one_plus_one` flow inside one domain, and changed its queue. Between domains the switch kept the earlier protection, but the API showed the roles of the refused request.
Reading found the same for `preemptible` and `priority`: a refused put let a more urgent flow take the earlier paths, which a test then showed.

**Cause.** A domain has a request before it has paths for it. The ingress entry, the roles and preemption all read the latest request.

**Fix.** Each path has a `PathPolicy`, which it gets when it is created and keeps through restarts, rollbacks and surveys. The entry, the API, health and preemption read that. So an accepted change of priority or protection
makes a new version, also on the same links, and the two fields that tracked what was last programmed are gone.

Keeping the earlier request with the flow was not chosen: the parent never learns the request of a path that it adopts, and the request is far larger.

**Cost.** Up to 8 bytes for each path in records and statuses. Paths that an earlier release stored take the policy of their flow's request, as they did.

**Test.** `RefusedPutTest`.
