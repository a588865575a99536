/** Keeps switches in their desired state. Has no sockets, threads or clock, so that a simulator can run it. */
package io.bulkhead.openflow.session;
