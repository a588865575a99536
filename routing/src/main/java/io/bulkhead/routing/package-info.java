/** Path search and capacity accounting inside a domain, and the inventory of a parent. */
package io.bulkhead.routing;
