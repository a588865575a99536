/** Moves the leadership of a domain or a region to the replica that reaches most of the group's peers. */
package io.bulkhead.controller.leadership;
