/** The operations of openapi.yaml, one class for each resource. */
package io.bulkhead.gateway.resource;
