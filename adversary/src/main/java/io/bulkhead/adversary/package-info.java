/** Compromised domains and regions, for the lab and the simulator: the real controllers with their messages rewritten. */
package io.bulkhead.adversary;
