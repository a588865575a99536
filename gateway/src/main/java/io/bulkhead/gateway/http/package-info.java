/** What all operations share: routing, authentication, limits, JSON and errors. */
package io.bulkhead.gateway.http;
