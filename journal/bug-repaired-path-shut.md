# A repaired path is shut after its repair (open)

**Found by** the simulator's seeds, and a model-made review of its checker.

**Symptom.** A flow's only path fails for 2 to 20 ms, and forwards again. About 107 ms after the cut it is shut, and it stays down for 170 to 400 ms, until the
link's damping has ended and the flow has a new version.

**Cause.** The source and the parent act on the report of the failure, which was current when it was made. A failed version is never selected again, and its removal
frees its capacity for other repairs. Nothing recalls either decision.

**Not attempted.** The source would have to keep a flow's last path, and the parent its hops and reservation, until a replacement commits. That capacity would be missing
from the repairs of a large cut. Asking again before the removal would only shorten the window, and add a round trip to every reroute.

**Test.** `RepairedPathTest`, which is expected to fail.
