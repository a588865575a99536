/** Packs the requests for legs, and their answers, into the columns of one message for each child and round. */
package io.bulkhead.protocol.allocation;
