/** The software switch and its links. */
package io.bulkhead.softswitch;
