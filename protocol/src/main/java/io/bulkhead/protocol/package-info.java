/** Messages between the tiers. */
package io.bulkhead.protocol;
