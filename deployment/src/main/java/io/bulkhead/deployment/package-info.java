/** Process configuration and deployment directories. */
package io.bulkhead.deployment;
