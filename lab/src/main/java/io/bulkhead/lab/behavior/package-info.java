/** Compromised domains: the real controller, with what it hears, says and installs rewritten by lab code. */
package io.bulkhead.lab.behavior;
