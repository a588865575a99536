/** The lab's data plane: switch hosts with traffic, faults and the evidence that they record. */
@NullMarked
package io.bulkhead.lab.dataplane;

import org.jspecify.annotations.NullMarked;
