package io.bulkhead.simulator.cluster;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.ParentMessage;

/** Lets a test observe or subvert a domain. Each method is called once for each leader of each domain. */
public interface DomainWrapper {
    DomainWrapper NONE = new DomainWrapper() {};

    default DataPlane wrapDataPlane(String domainId, DataPlane dataPlane) {
        return dataPlane;
    }

    /** A wrapper that alters what the domain sends gives {@code handler} connections of its own. */
    default PeerHandler<ParentMessage, ChildMessage> wrapParentHandler(
            String domainId, PeerHandler<ParentMessage, ChildMessage> handler) {
        return handler;
    }
}
