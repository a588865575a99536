/**
 * Starting, signalling, measuring and stopping the lab's operating system processes.
 *
 * <p>A watchdog holds a pipe from the lab, and kills all of the lab's processes when it closes, so none is left even
 * after SIGKILL. Replicas listen below the ephemeral ports, so a restarted one finds its ports free.
 */
@NullMarked
package io.bulkhead.lab.process;

import org.jspecify.annotations.NullMarked;
