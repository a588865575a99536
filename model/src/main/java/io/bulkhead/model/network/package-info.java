/** The whole network as an operator describes it, and its split into the controllers' inventories. */
package io.bulkhead.model.network;
