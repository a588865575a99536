/** Typed commands between the lab's own processes, over TCP. */
@NullMarked
package io.bulkhead.lab.channel;

import org.jspecify.annotations.NullMarked;
