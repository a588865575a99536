/** Identities, mutual TLS and message channels. */
package io.bulkhead.transport;
