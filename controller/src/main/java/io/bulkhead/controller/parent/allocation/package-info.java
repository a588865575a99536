/** Gives out capacity: runs every negotiation of a parent or region in the order of rank, and watches the refused ones. */
package io.bulkhead.controller.parent.allocation;
