package io.bulkhead.controller.domain.verification;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LINK_FINDINGS;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.StoredDropCounts;
import io.bulkhead.controller.domain.StoredLinkFinding;
import io.bulkhead.controller.domain.StoredLinkFindings;
import io.bulkhead.controller.domain.StoredPortFinding;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.controller.domain.state.SwitchGenerations;
import io.bulkhead.replication.StoreContents;
import java.util.List;
import java.util.Objects;

/** Passes the verdicts about links, ports and legs to the next leader, which would need minutes to reach them again. */
public final class LinkFindingLog {
    private final List<LinkDirection> directions;
    private final PortMonitor ports;
    private final LossyLegs lossyLegs;
    private final SwitchGenerations generations;
    private final Environment environment;
    private StoredLinkFindings loggedFindings = StoredLinkFindings.getDefaultInstance();

    LinkFindingLog(
            List<LinkDirection> directions,
            PortMonitor ports,
            LossyLegs lossyLegs,
            SwitchGenerations generations,
            Environment environment) {
        this.generations = generations;
        this.lossyLegs = lossyLegs;
        this.ports = ports;
        this.directions = directions;
        this.environment = environment;
    }

    /** Ignores a link that has left the inventory. */
    public void restore(StoreContents store) {
        StoreTables.readTable(store, DOMAIN_TABLE_LINK_FINDINGS, StoredLinkFindings.parser())
                .forEach(stored -> loggedFindings = stored);
        loggedFindings.getLegsList().forEach(finding -> lossyLegs.restoreFinding(finding, environment.getTimeNs()));
        for (StoredPortFinding finding : loggedFindings.getPortsList()) {
            PortCondition port = ports.findPort(finding.getSwitchNumber(), finding.getSwitchPort());
            if (port != null) {
                port.restoreFinding(finding);
            }
        }
        for (StoredDropCounts counts : loggedFindings.getDropCountsList()) {
            PortCondition port = ports.findPort(counts.getSwitchNumber(), counts.getSwitchPort());
            if (port != null) {
                port.restoreDropCounts(counts);
            }
        }
        for (StoredLinkFinding finding : loggedFindings.getFindingsList()) {
            for (LinkDirection direction : directions) {
                if (direction.linkNumber == finding.getLinkNumber()
                        && direction.fromSwitch == finding.getFromSwitch()) {
                    direction.restoreFinding(finding, environment.getTimeNs());
                }
            }
        }
    }

    void writeChanges() {
        StoredLinkFindings.Builder builder = StoredLinkFindings.newBuilder();
        directions.stream()
                .filter(LinkDirection::hasFinding)
                .map(LinkDirection::createFinding)
                .forEach(builder::addFindings);
        ports.getFaultyPorts().stream()
                .map(PortCondition::createFinding)
                .filter(Objects::nonNull)
                .forEach(builder::addPorts);
        ports.getPorts().stream()
                .filter(port -> port.hasBaseline() && port.createFinding() == null)
                .map(PortCondition::createDropCounts)
                .forEach(builder::addDropCounts);
        StoredLinkFindings findings =
                builder.addAllLegs(lossyLegs.createFindings()).build();
        if (!findings.equals(loggedFindings)) {
            generations.deferWrite(StoreTables.createWrite(DOMAIN_TABLE_LINK_FINDINGS, 0, findings));
            // Counts concern only flows, and the batch of the next flow includes them.
            if (!omitCounts(findings).equals(omitCounts(loggedFindings))) {
                generations.appendDeferredWrites();
            }
            loggedFindings = findings;
        }
    }

    private static StoredLinkFindings omitCounts(StoredLinkFindings findings) {
        return findings.toBuilder().clearDropCounts().build();
    }
}
