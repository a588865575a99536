# A domain with a new key for its leg IDs interrupted its transit flows

**Found by** a model-made review of the restore after a new `init`.

**How it showed.** A domain started without its backup, and adopted its switches' rules. The flows that entered it were interrupted until they were rerouted.

**Cause.** A leg's ID is a keyed hash, and `init` draws a new key. The parent took a hop with another leg ID for a missing one, and failed its route.

**Fix.** The label and the entry port identify a hop. If a child has lost state, `LegRenamer` gives the route and its paths the ID that the child lists, and no rule changes.
During a recovery the hop must also have the logged exit port, since an old log can have an earlier route with the label. A region's own leg IDs follow from its domains', so it
opens a new session, in which its parent renames them too.

**Rejected, by reasoning.** A make-before-break move needs the capacity twice inside the domain, which cannot credit a leg under its old ID. The parent must not store the key: it could then guess the legs.

**Cost.** The records of the route's flows are written again. No new flow joins the route under that leader.

**Test.** `ForeignStoreTest`, for each position of the domain, with two and three tiers.
