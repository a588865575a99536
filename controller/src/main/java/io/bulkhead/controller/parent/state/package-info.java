/** Requests, paths, routes and the ledger of boundary capacity. Only the update engine changes them. */
package io.bulkhead.controller.parent.state;
