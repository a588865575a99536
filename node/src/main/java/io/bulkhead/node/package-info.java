/** The controller process. */
package io.bulkhead.node;
