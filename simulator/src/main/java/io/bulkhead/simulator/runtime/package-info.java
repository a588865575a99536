/** Virtual time, and the processes, connections and replicated log that run on it. */
package io.bulkhead.simulator.runtime;
