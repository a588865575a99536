package io.bulkhead.simulator.cluster;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.simulator.runtime.Host;

/** One side of a connection: a process, the name by which the other side knows it, and its handler. */
record Peer<I, O>(Host host, String name, PeerHandler<I, O> handler) {}
