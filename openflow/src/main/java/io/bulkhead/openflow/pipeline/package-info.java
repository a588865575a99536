/** Compiles a domain's forwarding state into OpenFlow 1.3 flow entries and meters. */
package io.bulkhead.openflow.pipeline;
