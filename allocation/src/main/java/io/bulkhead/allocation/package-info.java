/** A parent's search for paths over its children's virtual big switches, and their admission. It has no I/O, threads or clocks. */
package io.bulkhead.allocation;
