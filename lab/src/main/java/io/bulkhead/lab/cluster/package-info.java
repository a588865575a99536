/** A running deployment, and the faults that can be injected into it. */
@NullMarked
package io.bulkhead.lab.cluster;

import org.jspecify.annotations.NullMarked;
