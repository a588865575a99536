package io.bulkhead.node;

import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.domain.DomainController;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.transport.ConnectionListener;

/** Builds a domain's controller at each election, on the controller's thread. */
public interface DomainFactory {
    DomainFactory STANDARD = (inventory, store, environment, dataPlane) -> {
        DomainController controller = new DomainController(inventory, store, environment, dataPlane);
        return new DomainLeader(controller, controller.getParentHandler(), controller.getGatewayHandler());
    };

    record DomainLeader(
            Controller controller,
            PeerHandler<ParentMessage, ChildMessage> parentHandler,
            PeerHandler<InteriorRequest, InteriorReply> gatewayHandler) {}

    DomainLeader createLeader(
            DomainInventory inventory, StoreContents store, Environment environment, DataPlane dataPlane);

    /** Wraps the listener of the connections to the parent's replicas. */
    default ConnectionListener<ReplicaOutput, SignedInput> wrapUplink(
            ConnectionListener<ReplicaOutput, SignedInput> listener) {
        return listener;
    }
}
