/** The connection to the parent group, and what the gateway mirrors from it. */
package io.bulkhead.gateway.parent;
