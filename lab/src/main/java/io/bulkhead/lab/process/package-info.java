/** Starting, signalling, measuring and stopping the lab's operating system processes. */
@NullMarked
package io.bulkhead.lab.process;

import org.jspecify.annotations.NullMarked;
