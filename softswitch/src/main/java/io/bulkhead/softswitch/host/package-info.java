/** The switch-host process: threads, controller connections and the UDP tunnels between hosts. */
@NullMarked
package io.bulkhead.softswitch.host;

import org.jspecify.annotations.NullMarked;
