/** The gateway's connections to the domains, for requests that the parent must not see. */
package io.bulkhead.gateway.domain;
