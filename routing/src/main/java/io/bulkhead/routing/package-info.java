/** Path search and capacity accounting. */
package io.bulkhead.routing;
