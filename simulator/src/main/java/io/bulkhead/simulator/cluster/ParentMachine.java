package io.bulkhead.simulator.cluster;

import com.google.common.reflect.Reflection;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.Settings;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.replay.Generation;
import io.bulkhead.replay.StateMachine;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.simulator.runtime.Endpoint;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PeerLimits;
import io.bulkhead.transport.Role;
import java.util.function.ObjDoubleConsumer;

/** The parent's controller as the replicas execute it. */
record ParentMachine(ParentController controller) implements StateMachine {

    static StateMachine.Factory createFactory(ParentInventory inventory, Settings settings) {
        return new StateMachine.Factory() {
            @Override
            public StateMachine createMachine(StoreContents store, Generation generation) {
                return new ParentMachine(
                        new ParentController(inventory, store, overrideSettings(generation, settings)));
            }

            @Override
            public void onPeerFailure(Identity peer) {}
        };
    }

    private static Environment overrideSettings(Environment environment, Settings settings) {
        return Reflection.newProxy(
                Environment.class,
                (proxy, method, arguments) ->
                        method.getName().equals("getSettings") ? settings : method.invoke(environment, arguments));
    }

    @Override
    public Endpoint<?, ?> findEndpoint(Identity peer) {
        return peer.role() == Role.GATEWAY
                ? new Endpoint<>(GatewayMessage.parser(), PeerLimits.TRUSTED, controller.getGatewayHandler())
                : new Endpoint<>(ChildMessage.parser(), PeerLimits.CHILD, controller.getChildHandler());
    }

    /** The replay would start a new generation after an exception, and so hide it from the run. */
    @Override
    public boolean isUrgent() {
        return controller.isUrgent();
    }

    @Override
    public long getLagNs() {
        return controller.estimateLagNs();
    }

    @Override
    public boolean step() {
        try {
            return controller.step();
        } catch (RuntimeException e) {
            throw new AssertionError("the parent's controller threw " + e, e);
        }
    }

    @Override
    public void collectMetrics(ObjDoubleConsumer<String> collector) {
        controller.collectMetrics(collector);
    }
}
