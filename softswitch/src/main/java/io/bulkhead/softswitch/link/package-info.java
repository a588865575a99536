/** Links with delay, capacity and liveness detection, without sockets, threads or a clock. */
@NullMarked
package io.bulkhead.softswitch.link;

import org.jspecify.annotations.NullMarked;
