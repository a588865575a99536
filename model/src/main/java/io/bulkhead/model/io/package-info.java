/** Reading of input files, with errors that name the file, the field and the value. */
package io.bulkhead.model.io;
