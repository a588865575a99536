/** Derives paths.jsonl from timestamped table changes, whichever kind of switch recorded them. */
@NullMarked
package io.bulkhead.lab.dataplane.replay;

import org.jspecify.annotations.NullMarked;
