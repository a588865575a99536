/** Path search over a whole network. It shares no code with the controllers, whose results it checks. */
@NullMarked
package io.bulkhead.lab.flat;

import org.jspecify.annotations.NullMarked;
