/** Drains, reoptimization, what-if and traces. They submit events to the update engine, and change no flow. */
package io.bulkhead.controller.parent.operations;
