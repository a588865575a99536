# Netty reported a leaked buffer

**Found by** Netty's leak detector, in `LabIT`.

**Cause.** The lab's `ControlProxy` holds the bytes that it delays or suspends, and did not release them when it closed. The report's stack showed a read with
Netty's default allocator on epoll, which no other code uses. No controller, gateway or switch was affected.

**Fix.** The proxy releases them. It has no cost.

**Test.** `ControlProxyTest.closeReleasesTheBytesThatItHolds`.
