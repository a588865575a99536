/** Checks the evidence of a run against Bulkhead's promises, and measures the run. */
@NullMarked
package io.bulkhead.lab.judge;

import org.jspecify.annotations.NullMarked;
