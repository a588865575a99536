/** Flow, group and meter tables, and the forwarding of one frame through them. */
@NullMarked
package io.bulkhead.softswitch.pipeline;

import org.jspecify.annotations.NullMarked;
