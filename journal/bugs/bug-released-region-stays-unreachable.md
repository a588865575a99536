# A released region has no session for seconds (open)

**Found by** a model-made tester, on real processes: in 2 of 2 judged runs, and in 1 of 2 releases of a script.

**How it shows.** After the release of a region that had churned its costs, it has no session for 4 to 8 s, and its flows stay refused as `domain_unavailable`. Other flows are not affected. After another kind of lie, a release takes 0.5 s.

**Cause.** Not traced. Its first new session ends after 5 s because no two replicas report progress, so the backlog of its flood probably outlasts the release. No fix was tried.
