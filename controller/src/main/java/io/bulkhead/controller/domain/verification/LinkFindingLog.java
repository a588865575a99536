package io.bulkhead.controller.domain.verification;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LINK_FINDINGS;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.StoredLinkFinding;
import io.bulkhead.controller.domain.StoredLinkFindings;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.replication.StoreContents;
import java.util.List;

/** Passes the verdicts about lossy and slow links to the next leader, which would need minutes to reach them again. */
public final class LinkFindingLog {
    private final List<LinkDirection> directions;
    private final Environment environment;
    private StoredLinkFindings loggedFindings = StoredLinkFindings.getDefaultInstance();

    LinkFindingLog(List<LinkDirection> directions, Environment environment) {
        this.directions = directions;
        this.environment = environment;
    }

    /** Ignores a link that has left the inventory. */
    public void restore(StoreContents store) {
        StoreTables.readTable(store, DOMAIN_TABLE_LINK_FINDINGS, StoredLinkFindings.parser())
                .forEach(stored -> loggedFindings = stored);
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
                .filter(LinkDirection::isImpaired)
                .map(LinkDirection::createFinding)
                .forEach(builder::addFindings);
        StoredLinkFindings findings = builder.build();
        if (!findings.equals(loggedFindings)) {
            loggedFindings = findings;
            environment
                    .getLog()
                    .append(List.of(StoreTables.createWrite(DOMAIN_TABLE_LINK_FINDINGS, 0, findings)), () -> {});
        }
    }
}
