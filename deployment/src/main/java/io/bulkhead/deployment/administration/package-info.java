/** Changes to a running network. */
package io.bulkhead.deployment.administration;
