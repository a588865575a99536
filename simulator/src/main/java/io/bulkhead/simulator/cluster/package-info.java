/** Controller groups and the operator. */
package io.bulkhead.simulator.cluster;
