package io.bulkhead.controller.domain;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.StoreContents;
import java.util.function.ObjDoubleConsumer;

/** The state machine of a domain's leader. The constructor calls {@link DataPlane#start}. */
public final class DomainController implements Controller {
    public DomainController(
            DomainInventory inventory, StoreContents store, Environment environment, DataPlane dataPlane) {}

    public PeerHandler<ParentMessage, ChildMessage> getParentHandler() {
        return new PeerHandler<>() {
            @Override
            public void onConnected(Connection<ChildMessage> connection, String peerName) {}

            @Override
            public void onMessage(Connection<ChildMessage> connection, ParentMessage message) {}

            @Override
            public void onDisconnected(Connection<ChildMessage> connection) {}
        };
    }

    @Override
    public boolean step() {
        return false;
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {}
}
