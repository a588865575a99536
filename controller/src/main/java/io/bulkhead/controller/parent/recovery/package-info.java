/** What a group knows about state that it may have lost. The update engine acts on it, since only that changes paths. */
package io.bulkhead.controller.parent.recovery;
