/** The state machine of a domain's leader: the child side of the parent's protocol, over the domain's switches. */
package io.bulkhead.controller.domain;
