/** The routes that enter by a boundary port, and the channels to the neighbouring domains. */
package io.bulkhead.controller.domain.transit;
