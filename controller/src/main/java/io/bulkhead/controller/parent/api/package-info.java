/** The parent's side of the gateway protocol: requests, the change feed and the overview. */
package io.bulkhead.controller.parent.api;
