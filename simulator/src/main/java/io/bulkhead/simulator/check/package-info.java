/** The named invariants. */
package io.bulkhead.simulator.check;
