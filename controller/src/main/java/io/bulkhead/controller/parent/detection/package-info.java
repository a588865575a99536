/** Counter comparisons and latency audits. They submit events to the update engine, and change no flow. */
package io.bulkhead.controller.parent.detection;
