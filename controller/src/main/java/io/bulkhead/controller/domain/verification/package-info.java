/** Measures links, legs and switches, and reports the findings. */
package io.bulkhead.controller.domain.verification;
