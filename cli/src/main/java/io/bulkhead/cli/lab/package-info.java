/** The {@code lab} and {@code demo} commands. */
@NullMarked
package io.bulkhead.cli.lab;

import org.jspecify.annotations.NullMarked;
