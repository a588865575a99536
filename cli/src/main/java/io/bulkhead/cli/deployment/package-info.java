/** Commands that prepare, run and maintain a deployment. */
package io.bulkhead.cli.deployment;
