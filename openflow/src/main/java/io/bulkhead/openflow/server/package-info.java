/** Accepts the switches' TLS connections. */
package io.bulkhead.openflow.server;
