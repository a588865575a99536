# Beside a storm, a steady loss could take over 2 s to detect

**Found by** `DetectionTest`, whose one start time began to fail when new code drew other random numbers.

**How it shows.** A flow of 50 packets a second loses one in ten, while another domain causes a storm. Over 60 start times, the flow moved after 1.3 to 2.3 s, and 3 times after more than 2 s.
The code before the changed random numbers took 1.3 to 2.2 s, and more than 2 s in 4 of 60.

**Cause.** The upper and the lower bound of `LossMeter` are each loose by about two packets, so four losses prove nothing. Three more measurements must then show that the loss grows.

| Failed attempt | Result |
| --- | --- |
| A measurement goes on while it has proven a new loss | 2.2 to 3.0 s: the growth is counted in measurements. |
| 4 or 6 baseline reads in a check's first measurement | 3 and 4 of 60 above 2 s. With 4, the test's start time passes, by chance. |
| 5 or 7 readings before the first measurement ends | 1 of 30 and 4 of 24 above 2 s |
| Growth by 2 packets instead of a factor of 2 | 3 of 24 above 2 s |

A trace of the slowest starts showed a second cause. Each measurement waited for a sweep with a new maximum, and a packet in flight could hide one, which cost 200 ms each time.

**Fix.** A check that has proven a further loss is repeated after 150 ms, twice at most, without waiting for a sweep. The proof is unchanged.

**Result.** Over 100 start times, the flow moved after 1.28 to 1.97 s, with a median of 1.5 s. Just before the fix, 1 of 60 took 2.07 s. The margin is small: the bounds' looseness remains.

**Cost.** Up to two more measurements after each proven loss.

**Test.** `DetectionTest.stormOfOwnFlowsDoesNotDelayDetectionOfSteadyLoss` has the same limit and the same first start time, and 59 more.
