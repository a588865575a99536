/** The domain's view of its network, its legs and routes, and the pipeline to the log and the switches. */
package io.bulkhead.controller.domain.state;
