/** A Java client of the northbound API. */
package io.bulkhead.client;
