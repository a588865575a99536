/** The southbound driver. */
package io.bulkhead.openflow;
