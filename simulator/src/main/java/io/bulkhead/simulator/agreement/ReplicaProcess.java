package io.bulkhead.simulator.agreement;

import io.bulkhead.agreement.AgreementStatus;
import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.simulator.runtime.Endpoint;
import io.bulkhead.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One run of a replica, from its start until it is killed. */
public final class ReplicaProcess {
    private final ReplicaGroup group;
    private final int index;
    private final Host host;
    private final List<Instance> instances = new ArrayList<>();
    private final Map<Integer, Endpoint<ReplicaMessage>> links = new HashMap<>();

    ReplicaProcess(ReplicaGroup group, int index, String name) {
        this.group = group;
        this.index = index;
        host = new Host(group.getScheduler(), name);
    }

    /** The second instance of the replica that may lie has the same key and incarnation, and so can equivocate. */
    void startInstances(ReplicaDisk disk, Function<Instance, Application> applications) {
        long incarnation = group.getScheduler().getRandom().nextLong() | 1;
        instances.add(new Instance(this, disk, incarnation));
        if (!isHonest()) {
            instances.add(new Instance(this, disk.copy(), incarnation));
        }
        instances.forEach(instance -> instance.start(applications.apply(instance)));
    }

    public int getIndex() {
        return index;
    }

    public Host getHost() {
        return host;
    }

    public List<Instance> getInstances() {
        return instances;
    }

    public AgreementStatus getStatus() {
        return instances.get(0).getStatus();
    }

    /** Returns false for the replica that may lie, whether or not it does so now. */
    public boolean isHonest() {
        return index != group.getLiarIndex();
    }

    public void sendMessage(int recipient, ReplicaMessage message) {
        Endpoint<ReplicaMessage> link = links.get(recipient);
        if (link != null && !group.isDropping(index, recipient)) {
            link.send(message);
        }
    }

    ReplicaGroup getGroup() {
        return group;
    }

    Adversary getAdversary() {
        return isHonest() ? Adversary.NONE : group.getAdversary();
    }

    /** Replaces any earlier connection to {@code peer}. {@code incoming} is the peer's end. */
    void attachLink(int peer, Endpoint<ReplicaMessage> outgoing, Endpoint<ReplicaMessage> incoming, Runnable onClosed) {
        Endpoint<ReplicaMessage> earlier = links.put(peer, outgoing);
        if (earlier != null) {
            earlier.close("it has a newer connection");
        }
        incoming.setPeerReceiver(message -> {
            ReplicaMessage received = getAdversary().receiveMessage(peer, message);
            instances.forEach(instance -> instance.call(agreement -> agreement.onMessage(peer, received)));
        });
        outgoing.setCloseListener(() -> {
            if (links.remove(peer, outgoing)) {
                instances.forEach(instance -> instance.call(agreement -> agreement.onDisconnected(peer)));
                onClosed.run();
            }
        });
    }

    @Override
    public String toString() {
        return host.toString();
    }
}
