/** The commands that are clients of the northbound API. */
package io.bulkhead.cli.api;
