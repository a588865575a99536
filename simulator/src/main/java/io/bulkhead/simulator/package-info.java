/** Seeded runs of the real controllers and switches on virtual time. */
package io.bulkhead.simulator;
