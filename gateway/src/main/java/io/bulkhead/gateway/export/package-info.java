/**
 * Sends alarm events and audit entries to syslog servers and webhooks, at least once. The parent's logs are the queue:
 * a gateway stores only its position in each, and advances it after the destination has confirmed. Gateways do not
 * coordinate, so one that is dead or cut off delays no record of another.
 */
package io.bulkhead.gateway.export;
