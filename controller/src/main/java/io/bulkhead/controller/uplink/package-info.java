/** The session of a domain or a region with its parent. */
package io.bulkhead.controller.uplink;
