/**
 * The lab's data plane: switch hosts with traffic, faults and the evidence that they record.
 *
 * <p>Each flow sends 60-byte frames, and each link that a frame enters is appended to a trace that travels with it. A
 * run fails unless every packet has an outcome. Faults are scheduled ahead, and take effect at one instant in all
 * partitions. The system properties {@code bulkhead.lab.switchHosts} and {@code bulkhead.lab.switchThreads} override
 * the numbers of hosts and of their threads.
 */
@NullMarked
package io.bulkhead.lab.dataplane;

import org.jspecify.annotations.NullMarked;
