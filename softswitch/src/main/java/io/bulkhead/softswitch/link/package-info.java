/**
 * Links with delay, capacity and liveness detection, without sockets, threads or a clock.
 *
 * <p>A link delays each frame by its latency and serialization time, and has eight queues in strict priority. Frames
 * are discrete events on a clock that follows real time in steps of about 1 ms, so a controller sees a frame up to 2 ms
 * late for each partition that it crossed. A silent cut shows after two missed hellos, 100 ms apart. A hello counts as
 * missed only when its sender's round ends without it, so a starved thread takes no link down.
 */
@NullMarked
package io.bulkhead.softswitch.link;

import org.jspecify.annotations.NullMarked;
