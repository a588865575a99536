/** The flows that enter the network in this domain, and their paths. */
package io.bulkhead.controller.domain.ingress;
