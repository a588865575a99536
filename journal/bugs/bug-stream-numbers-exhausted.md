# A domain's leader hung once a switch had no free stream number

**Found by** a model-made reading of the code.

**Cause.** Each stream that a switch delivers has one of 262,128 numbers. The search for a free one had no end, and ran as soon as a flow or a hop named the stream.

**Fix.** `StreamTable` counts each switch's entries. A further stream gets no leg, as at a full table. One that already has a user counts as rejected, and takes the next number that becomes free.

**Cost.** None measured.

**Test.** `StreamNumbersTest`, with 4 numbers. It was not run with 262,128 flows.
