# A plan committed the reverse direction of a diversity group's member

- **Found by** seed 202005380 of the simulator (`--parent liar`) at 70c3a093. The lying replica had no part in it.
- **Symptom:** after a planned cut, a bidirectional member shared a link with another member that was being installed at the time (`GROUP_DIVERSITY`).
- **Cause:** since 043d0a3c, which is in no release, a plan has a placeholder for a member, and must not commit it. `Entry.isPlaceholder` read the group of the entry's direction, and only
  the forward direction has one. So the activation committed the reverse direction alone, on a path that avoided only the paths that the other members had when it was planned.
- **Fix:** it reads the group of the flow that owns the direction. With this change alone, the seed passes at 70c3a093. The other uses of `getGroup` in `contingency` take a forward direction.
- **Cost:** none measured. Both directions are negotiated after the cut, as the forward one already was.
- **Test:** `BidirectionalMemberPlanTest`. All six cases fail without the fix.
