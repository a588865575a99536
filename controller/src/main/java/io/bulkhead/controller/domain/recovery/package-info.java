/** Adopts what the switches forward and the log lacks. */
package io.bulkhead.controller.domain.recovery;
