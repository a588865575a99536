/** Seeded synthetic workloads, on generated or imported topologies. */
@NullMarked
package io.bulkhead.lab.generate;

import org.jspecify.annotations.NullMarked;
