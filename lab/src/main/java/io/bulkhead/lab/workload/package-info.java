/** The lab's inputs: a network, its flows, and scenarios of faults and operator changes. */
@NullMarked
package io.bulkhead.lab.workload;

import org.jspecify.annotations.NullMarked;
