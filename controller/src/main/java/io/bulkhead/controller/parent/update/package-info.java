/** The update engine, which alone changes path state. */
package io.bulkhead.controller.parent.update;
