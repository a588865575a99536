# A flood of probes dropped those of other domains' plans

**Found by** a model-made review, by reading.

**Symptom.** A liar sends plans' probes on one dormant route. They use up the meter that all dormant hops of a later boundary port share, so other routes' probes are dropped, and their plans are not ready.
The meter counted packets, so 5,000 frames of 1,500 bytes a second also put 60 Mbit/s into the lowest queue, for which nothing is reserved.

**Fix.** The shared meter counts bits, for 5,000 probes of 60 bytes. Once two sweeps show that it drops, each dormant hop of that port gets an overriding entry with a meter for 30 probes a second. That lasts for the leader's term.

**Rejected.** A meter for every dormant hop from the start: meters are a switch's scarcest resource, and each sweep reads them all.

**Cost.** An entry and a meter for each dormant hop of a flooded port. Sweeps also read a switch that has only dormant hops. A flood just below the shared rate still takes 2.4 Mbit/s of the lowest queue.

**Test.** `ForwardingTest.floodOfDormantProbesDropsNoProbeOfAnotherRoute`.
