/** Four replicas of the real agreement protocol on virtual time, an adversary for one of them, and their checker. */
package io.bulkhead.simulator.agreement;
