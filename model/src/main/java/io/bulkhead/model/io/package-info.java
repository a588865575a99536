/** Reading of input files, with errors that name the file, the field and the value. */
@NullMarked
package io.bulkhead.model.io;

import org.jspecify.annotations.NullMarked;
