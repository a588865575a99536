# A stream at a full last switch was refused as `domain_unavailable`

**Found by** reading, and documented as a limit.

**Cause.** A domain did not know that a Reserve was for a stream, so it offered a leg without room for the entry that restores the header. Each route then failed at its last hop, as if the domain were faulty.

**Fix.** The Reserve names the stream's header, and the admission counts that entry unless the switch has it. The refusal is `no_capacity`, names the full switch's domain, and is retried when an entry is free.

**Cost.** Streams with different headers share no template in a batch of Reserves.

**Test.** `SwitchCapacityTest.refusesStreamForItsFullLastSwitchUntilLimitIsRaised`.
