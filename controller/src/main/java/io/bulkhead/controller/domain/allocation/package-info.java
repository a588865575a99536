/** Gives out interior capacity, to the parent's requests and to the flows that the domain routes itself. */
package io.bulkhead.controller.domain.allocation;
