package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.domain.ingress.IngressTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.transit.HopTable;
import io.bulkhead.protocol.ChildAlarms;
import io.bulkhead.protocol.Findings;
import io.bulkhead.protocol.InteriorAlarm;
import io.bulkhead.protocol.Report;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the parent's copy of the domain's findings and alarms current, and logs each new alarm with its element. */
public final class FindingReporter {
    private static final long REFRESH_INTERVAL_NS = 500_000_000;
    private static final long RESERVATION_INTERVAL_NS = 2_000_000_000;

    /** The sums take a scan of all flows and hops, so they are rarer while no port has a fault. */
    private static final long FAULTLESS_RESERVATION_INTERVAL_NS = 10_000_000_000L;

    private static final Logger LOGGER = LoggerFactory.getLogger(FindingReporter.class);

    private final DomainContext context;
    private final HopTable hops;
    private final IngressTable flows;
    private final FindingCollector collector;
    private Findings findings = Findings.getDefaultInstance();
    private ChildAlarms alarms = ChildAlarms.getDefaultInstance();
    private Set<InteriorAlarm> loggedAlarms = Set.of();
    private boolean areFindingsChanged;
    private boolean areAlarmsChanged;
    private long refreshedNs;
    private long reservationsSummedNs;

    public FindingReporter(DomainContext context, HopTable hops, IngressTable flows) {
        this.hops = hops;
        this.flows = flows;
        this.context = context;
        collector = new FindingCollector(context, flows);
        refreshedNs = context.environment.getTimeNs();
        reservationsSummedNs = refreshedNs - FAULTLESS_RESERVATION_INTERVAL_NS;
    }

    /** Only this periodic refresh logs, because a switchover waits for the one after a change of the network. */
    public void refreshIfDue(long nowNs) {
        if (nowNs - refreshedNs < REFRESH_INTERVAL_NS || !context.interior.network.isSynchronized()) {
            return;
        }
        boolean isFaultless = context.linkVerifier.ports.getFaultyPorts().isEmpty();
        if (nowNs - reservationsSummedNs
                >= (isFaultless ? FAULTLESS_RESERVATION_INTERVAL_NS : RESERVATION_INTERVAL_NS)) {
            reservationsSummedNs = nowNs;
            PortReservations.updatePorts(context, hops, flows);
        }
        List<InteriorAlarm> present = refreshState(nowNs).listForOperators();
        for (InteriorAlarm alarm : present) {
            if (!loggedAlarms.contains(alarm)) {
                LOGGER.warn("Alarm {} for {}: {}", alarm.getKind(), alarm.getElementId(), alarm.getDetail());
            }
        }
        loggedAlarms = Set.copyOf(present);
    }

    public DomainAlarms refreshState(long nowNs) {
        refreshedNs = nowNs;
        Findings newFindings = collector.collectFindings();
        areFindingsChanged |= !newFindings.equals(findings);
        findings = newFindings;
        DomainAlarms present = new DomainAlarms(context);
        ChildAlarms newAlarms = present.summarizeForParent();
        areAlarmsChanged |= !newAlarms.equals(alarms);
        alarms = newAlarms;
        return present;
    }

    public boolean hasChanges() {
        return areFindingsChanged || areAlarmsChanged;
    }

    /** Adds the findings and the alarms to a Hello, or to another report if they have changed. */
    public void addState(Report.Builder report, boolean isHello) {
        if (isHello || areFindingsChanged) {
            report.setFindings(findings);
        }
        if (isHello || areAlarmsChanged) {
            report.setAlarms(alarms);
        }
        areFindingsChanged = false;
        areAlarmsChanged = false;
    }
}
