/** Compares the legs that a child once confirmed with what it says of them now. */
package io.bulkhead.controller.parent.inspection;
