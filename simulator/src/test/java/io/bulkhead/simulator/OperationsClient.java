package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bulkhead.model.DomainEntry;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.DrainProgress;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.EncryptedDrain;
import io.bulkhead.protocol.Footprint;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.RegionDrain;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.protocol.Reoptimize;
import io.bulkhead.protocol.Risk;
import io.bulkhead.protocol.Scope;
import io.bulkhead.protocol.SetDrain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Does what a gateway does for each operation, and runs the simulation until the reply. */
record OperationsClient(Simulation simulation) {
    private static final long TIMEOUT_NS = 30 * SECOND_NS;

    /** @param domain null for an element of the parent's inventory */
    record Target(Element.Kind kind, String id, @Nullable String domain) {
        Element toElement() {
            return Element.newBuilder().setKind(kind).setId(id).build();
        }
    }

    void setDrain(Target target, boolean isDrained) {
        SetDrain change = createChange(target, isDrained);
        if (isDrained) {
            simulation.checker().permitMoves();
        }
        String domain = target.domain();
        String region = findRegion(target);
        if (domain != null) {
            long revision =
                    sendCommand(OperationCommand.newBuilder().setSetInteriorDrain(encryptDrain(domain, change)));
            InteriorRequest request = InteriorRequest.newBuilder()
                    .setListDrains(true)
                    .setMinDrainRevision(revision)
                    .build();
            pollUntil(() -> sendInteriorRequest(domain, request), reply -> reply.getCode() == InteriorReply.Code.OK);
        } else if (region != null) {
            RegionDrain drain =
                    RegionDrain.newBuilder().setRegion(region).setChange(change).build();
            sendCommand(OperationCommand.newBuilder().setSetRegionDrain(drain));
            sendQuery(OperationQuery.newBuilder().setCheckRegionDrain(drain));
        } else {
            sendCommand(OperationCommand.newBuilder().setSetDrain(change));
        }
    }

    static SetDrain createChange(Target target, boolean isDrained) {
        return SetDrain.newBuilder()
                .setDrain(Drain.newBuilder().setElement(target.toElement()))
                .setDrained(isDrained)
                .build();
    }

    EncryptedDrain encryptDrain(String domain, SetDrain change) {
        return askDomain(domain, InteriorRequest.newBuilder().setEncryptDrain(change))
                .getEncryptedDrain();
    }

    /** Returns the child of the top group that has the link or the domain inside it, if any. */
    private @Nullable String findRegion(Target target) {
        Map<String, ParentInventory> inventories = simulation.cluster().getParentInventories();
        ParentInventory top = Objects.requireNonNull(inventories.get(Network.PARENT_GROUP));
        String domainId = switch (target.kind()) {
            case LINK -> {
                if (target.domain() != null
                        || top.getBoundaryLinksList().stream()
                                .anyMatch(link -> link.getId().equals(target.id()))) {
                    yield "";
                }
                Network network = simulation.fabric().getNetwork();
                yield simulation
                        .fabric()
                        .getWires()
                        .get(2 * network.getLinkIndex(target.id()))
                        .to()
                        .getDomain();
            }
            case DOMAIN -> target.id();
            default -> "";
        };
        return top.getDomainsList().stream()
                .filter(child -> child.getMemberDomainsList().contains(domainId))
                .map(DomainEntry::getId)
                .findAny()
                .orElse(null);
    }

    DrainProgress waitUntilDrained(Target target) {
        return pollUntil(
                () -> sendQuery(OperationQuery.newBuilder().setGetDrainProgress(createScope(target)))
                        .getDrainProgress(),
                progress -> progress.getMovingFlowCount() == 0 && progress.getUnconfirmedDomainsCount() == 0);
    }

    void startReoptimization(String... ids) {
        simulation.checker().permitMoves();
        sendCommand(OperationCommand.newBuilder()
                .setReoptimize(Reoptimize.newBuilder().addAllFlowIds(List.of(ids))));
    }

    ReoptimizationProgress reoptimizeFlows(String... ids) {
        startReoptimization(ids);
        return pollUntil(
                () -> sendQuery(OperationQuery.newBuilder().setGetReoptimization(true))
                        .getReoptimization(),
                progress -> progress.getRemainingCount() == 0);
    }

    CutAssessment assessCut(Target target) {
        String domain = target.domain();
        if (domain == null) {
            return sendQuery(OperationQuery.newBuilder().setAssessCut(target.toElement()))
                    .getCut();
        }
        Risk.Builder risk = Risk.newBuilder()
                .setDomain(Iterables.indexOf(
                        simulation.fabric().getNetwork().domains(),
                        entry -> entry.id().equals(domain)))
                .setInteriorId(askDomain(domain, InteriorRequest.newBuilder().setIdentifyRisk(target.toElement()))
                        .getRiskId());
        return sendQuery(OperationQuery.newBuilder().setAssessRisk(risk)).getCut();
    }

    OperationReply sendQuery(OperationQuery.Builder query) {
        return askParent(GatewayMessage.newBuilder().setQuery(query)).getOperationReply();
    }

    InteriorReply askDomain(String domain, InteriorRequest.Builder request) {
        InteriorReply reply = sendInteriorRequest(domain, request.build());
        assertThat(reply.getCode()).isEqualTo(InteriorReply.Code.OK);
        return reply;
    }

    InteriorReply sendInteriorRequest(String domain, InteriorRequest request) {
        return waitForReply(onReply -> simulation.cluster().sendInteriorRequest(domain, request, onReply));
    }

    private Scope createScope(Target target) {
        if (target.domain() == null) {
            return Scope.newBuilder().setElement(target.toElement()).build();
        }
        Footprint footprint = askDomain(
                        target.domain(), InteriorRequest.newBuilder().setGetFootprint(target.toElement()))
                .getFootprint();
        return Scope.newBuilder()
                .addFootprints(footprint.toBuilder().setDomain(target.domain()))
                .build();
    }

    /** Returns the revision in the outcome. */
    private long sendCommand(OperationCommand.Builder command) {
        return askParent(GatewayMessage.newBuilder().setCommand(command))
                .getOutcome()
                .getRevision();
    }

    LeaderMessage askParent(GatewayMessage.Builder request) {
        LeaderMessage reply = waitForReply(onReply -> simulation.getOperator().sendRequest(request, onReply));
        assertThat(reply.getOutcome().getCode()).as(reply.toString()).isEqualTo(Outcome.Code.ACCEPTED);
        return reply;
    }

    private <T> T waitForReply(Consumer<Consumer<T>> sender) {
        List<T> replies = new ArrayList<>();
        sender.accept(replies::add);
        return pollUntil(() -> replies, received -> !received.isEmpty()).get(0);
    }

    private <T> T pollUntil(Supplier<T> reader, Predicate<T> condition) {
        long deadlineNs = simulation.scheduler().getNowNs() + TIMEOUT_NS;
        T value = reader.get();
        while (!condition.test(value)) {
            assertThat(simulation.scheduler().getNowNs())
                    .as("the time at which the value is still %s", value)
                    .isLessThan(deadlineNs);
            simulation.scheduler().runFor(5 * MILLISECOND_NS);
            value = reader.get();
        }
        return value;
    }
}
