# After a switch's reboot, no other member of a diversity group got a path

**Found by** seed 940004054 of the profile `SUBSTATION`: a flow that fitted stayed refused for 30 s, and asked its domains again every 2 ms.

**Cause.** An agreed negotiation is repeated if another member has got a path meanwhile. The test for that compared the members' path versions with the parent's counter.
A domain gives a version of its own to the entry of a flow within one switch when that switch returns, and such a version is above all of the parent's. So the path always counted as new.

**Fix.** An update keeps the group's paths from the start of its negotiation, and a path is new if it is not among them. No other code compares versions of different groups to order them in time.

**Cost.** None measured.

**Test.** `AdoptedMemberTest.memberIsPlacedBesideAPathWithAVersionOfADomain` failed without the fix. The seed is pinned.
