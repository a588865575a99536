package io.bulkhead.simulator.network;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.openflow.session.SwitchChannel;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.openflow.session.SwitchSession;
import io.bulkhead.openflow.wire.Wire;
import io.bulkhead.simulator.runtime.Endpoint;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import io.bulkhead.softswitch.core.ControllerSession;
import java.util.List;

/** Keeps one switch connected to one replica's driver, for as long as the replica lives. */
public final class ControlConnection {
    /** Lets a batch end early, so that a lost connection can leave it half executed. */
    private static final double BATCH_SPLIT_PROBABILITY = 0.2;

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final SwitchNode node;
    private final Host replica;
    private final SwitchDriver driver;

    public ControlConnection(Scheduler scheduler, Fabric fabric, SwitchNode node, Host replica, SwitchDriver driver) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.node = node;
        this.replica = replica;
        this.driver = driver;
    }

    public void scheduleConnect() {
        scheduler.schedule(scheduler.drawDuration(MILLISECOND_NS, 200 * MILLISECOND_NS), () -> {
            if (replica.isReachable() && node.getHost().isReachable() && !node.isDown) {
                connect();
            } else if (replica.isAlive()) {
                scheduleConnect();
            }
        });
    }

    private void connect() {
        Endpoint.Pair<byte[], List<byte[]>> ends = Endpoint.connect(scheduler, node.getHost(), replica);
        ControllerSession switchSide =
                node.core.connect(message -> ends.client().send(message));
        SwitchSession driverSide = driver.openSession(new SwitchChannel() {
            @Override
            public void send(List<byte[]> messages) {
                if (messages.size() > 1 && scheduler.drawChance(BATCH_SPLIT_PROBABILITY)) {
                    int splitIndex = scheduler.getRandom().nextInt(1, messages.size());
                    ends.server().send(messages.subList(0, splitIndex));
                    ends.server().send(messages.subList(splitIndex, messages.size()));
                } else {
                    ends.server().send(messages);
                }
            }

            @Override
            public void close() {
                ends.server().close("closed by the driver");
            }
        });
        ends.client().setPeerReceiver(driverSide::onMessage);
        ends.server().setPeerReceiver(messages -> executeMessages(switchSide, messages));
        ends.server().setCloseListener(() -> driverSide.close("the connection was lost"));
        ends.client().setCloseListener(() -> {
            node.core.disconnect(switchSide);
            scheduleConnect();
        });
    }

    private void executeMessages(ControllerSession session, List<byte[]> messages) {
        boolean isFirstChange = true;
        for (byte[] message : messages) {
            boolean isChange = Wire.getType(message) == Wire.FLOW_MOD || Wire.getType(message) == Wire.METER_MOD;
            if (isChange && isFirstChange) {
                isFirstChange = false;
                fabric.getListeners().forEach(listener -> listener.beforeTableChanges(node));
            }

            node.core.receiveMessage(session, message, scheduler.getNowNs());
            if (isChange) {
                fabric.getListeners().forEach(listener -> listener.onTableChange(node));
            }
        }
    }
}
