# A member of a diversity group was placed on another's adopted path

- **Found by** the simulator, seed 611000677 of the profile `maintenance` with three tiers at 3da75aac.
- **Symptom:** after a restore of the top group and of one member's source, another member got a regular path over a link that the first still used.
- **Cause:** the adopted path's revision was unknown, and so counted as one from before its flow joined the group.
- **Fix:** such a path counts as the group's.
- **Cost:** if it really is from before, the other members avoid it needlessly until it is replaced.
- **Test:** `AdoptedMemberTest`.
