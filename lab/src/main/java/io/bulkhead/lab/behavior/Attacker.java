package io.bulkhead.lab.behavior;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.EmulatedNetwork.TransitPolicy;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Controls all replicas and switches of compromised domains and regions. The replicas must run {@link CompromisableMain}. */
public final class Attacker {
    /** Sends every forged frame on every boundary link once a second. */
    private static final int FORGED_FRAMES_PER_SECOND = 3_000;

    private final Deployment deployment;
    private final Network network;
    private final Set<String> floodingDomains = new HashSet<>();

    public Attacker(Deployment deployment, Network network) {
        this.deployment = deployment;
        this.network = network;
    }

    public Lie createLie(String group, Behavior behavior, Lie.Costs costs) {
        return Lie.of(behavior, costs, network, listDomainIds(group));
    }

    /** Makes a domain or a region tell {@code lie}, or makes it honest. Its replicas follow within their poll interval. */
    public synchronized void setLie(String group, Optional<Lie> lie, EmulatedNetwork dataPlane) throws IOException {
        setReplicaLie(ProcessNames.getReplicaNames(group), lie);
        for (String domainId : listDomainIds(group)) {
            controlSwitches(domainId, lie.map(Lie::behavior), dataPlane);
        }
    }

    private List<String> listDomainIds(String group) {
        return network.domains().stream()
                .filter(domain -> group.equals(domain.id()) || group.equals(domain.region()))
                .map(Domain::id)
                .toList();
    }

    private void controlSwitches(String domain, Optional<Behavior> behavior, EmulatedNetwork dataPlane)
            throws IOException {
        dataPlane.setTransitPolicy(
                domain, behavior.map(Attacker::getTransitPolicy).orElse(TransitPolicy.FORWARD));
        if (behavior.equals(Optional.of(Behavior.LABEL_FLOOD))) {
            floodingDomains.add(domain);
            injectFrames(domain, ForgedFrames.createFrames(), FORGED_FRAMES_PER_SECOND, dataPlane);
        } else if (floodingDomains.remove(domain)) {
            injectFrames(domain, List.of(), 0, dataPlane);
        }
    }

    /** Makes {@code replicas} tell {@code lie}, or makes them honest. */
    public void setReplicaLie(List<String> replicas, Optional<Lie> lie) throws IOException {
        for (String replica : replicas) {
            new LieFile(deployment.getProcess(replica).path()).write(lie);
        }
    }

    private static TransitPolicy getTransitPolicy(Behavior behavior) {
        return switch (behavior) {
            case BLACKHOLE -> TransitPolicy.DROP_ALL;
            case SELECTIVE_BLACKHOLE -> TransitPolicy.DROP_DATA;
            case LABEL_FLOOD -> TransitPolicy.REPLAY;
            default -> TransitPolicy.FORWARD;
        };
    }

    private void injectFrames(String domain, List<byte[]> frames, int framesPerSecond, EmulatedNetwork dataPlane)
            throws IOException {
        for (Link link : network.links()) {
            for (String switchId : List.of(link.a(), link.b())) {
                if (network.isBoundary(link)
                        && network.getSwitch(switchId).domain().equals(domain)) {
                    dataPlane.injectFrames(switchId, link.id(), frames, framesPerSecond);
                }
            }
        }
    }
}
