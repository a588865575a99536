/** The replicated store. */
package io.bulkhead.replication;
