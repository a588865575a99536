/** The whole network as an operator describes it, and its split into the controllers' inventories. */
@NullMarked
package io.bulkhead.model.network;

import org.jspecify.annotations.NullMarked;
