/** The northbound API and the console. */
package io.bulkhead.gateway;
