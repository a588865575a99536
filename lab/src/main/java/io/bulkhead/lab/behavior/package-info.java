/** Compromises the processes and switches of a lab cluster. */
package io.bulkhead.lab.behavior;
