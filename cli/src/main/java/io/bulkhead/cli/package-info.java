/** The bulkhead command. */
package io.bulkhead.cli;
