package io.bulkhead.cli.api;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Status;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Count flows, domains, boundary links and alarms.")
public final class StatusCommand extends ApiCommand {
    @Override
    protected int execute(BulkheadClient client) throws IOException {
        Status status = client.getStatus();
        printResult(
                status,
                () -> getOutput()
                        .printf(
                                """
            flows           %d installed, %d refused, %d pending
            flow health     %d ok, %d degraded, %d down, %d unknown
            updates         %d in progress, %d routes in use
            domains         %d healthy, %d suspect, %d quarantined, %d unreachable
            boundary links  %d up, %d down, %d unconfirmed
            alarms          %d
            parent          term %d
            """,
                                status.flows().installed(),
                                status.flows().refused(),
                                status.flows().pending(),
                                status.flowHealth().ok(),
                                status.flowHealth().degraded(),
                                status.flowHealth().down(),
                                status.flowHealth().unknown(),
                                status.activeUpdateCount(),
                                status.routeCount(),
                                status.domains().healthy(),
                                status.domains().suspect(),
                                status.domains().quarantined(),
                                status.domains().unreachable(),
                                status.boundaryLinks().up(),
                                status.boundaryLinks().down(),
                                status.boundaryLinks().unconfirmed(),
                                status.alarmCount(),
                                status.term()));
        return 0;
    }
}
