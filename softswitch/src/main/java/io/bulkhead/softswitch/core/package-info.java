/** One OpenFlow 1.3 switch, without sockets, threads or a clock. */
@NullMarked
package io.bulkhead.softswitch.core;

import org.jspecify.annotations.NullMarked;
