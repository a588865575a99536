package io.bulkhead.node;

import io.bulkhead.controller.Controller;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.PeerHandler;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.ParentMessage;
import io.bulkhead.replication.StoreContents;

/** Builds a region's controller at each election, on the controller's thread. */
public interface RegionFactory {
    RegionFactory STANDARD = (inventory, store, environment) -> {
        ParentController controller = new ParentController(inventory, store, environment);
        return new RegionLeader(controller, controller.getParentHandler(), controller.getChildHandler());
    };

    record RegionLeader(
            Controller controller,
            PeerHandler<ParentMessage, ChildMessage> parentHandler,
            PeerHandler<ChildMessage, ParentMessage> childHandler) {}

    RegionLeader createLeader(ParentInventory inventory, StoreContents store, Environment environment);
}
