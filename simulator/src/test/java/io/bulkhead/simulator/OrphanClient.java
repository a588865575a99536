package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;

import io.bulkhead.protocol.DiscardOrphans;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.ListOrphans;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.protocol.OrphanPage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** Lists and discards orphans, as a gateway does. */
record OrphanClient(Scheduler scheduler, Cluster cluster) {
    OrphanClient(ChainFixture fixture) {
        this(fixture.scheduler, fixture.cluster);
    }

    OrphanPage getPage(String cursor, int limit) {
        return sendRequest(GatewayMessage.newBuilder()
                        .setListOrphans(
                                ListOrphans.newBuilder().setCursor(cursor).setLimit(limit)))
                .getOrphanPage();
    }

    List<Orphan> listOrphans() {
        return getPage("", 1_000).getOrphansList();
    }

    List<Outcome.Code> discardOrphans(List<String> ids) {
        return sendRequest(GatewayMessage.newBuilder()
                        .setDiscardOrphans(DiscardOrphans.newBuilder().addAllIds(ids)))
                .getSubmitReply()
                .getOutcomesList()
                .stream()
                .map(Outcome::getCode)
                .toList();
    }

    void discardAllOrphans() {
        discardOrphans(listOrphans().stream().map(Orphan::getId).toList());
    }

    private LeaderMessage sendRequest(GatewayMessage.Builder request) {
        List<LeaderMessage> replies = new ArrayList<>();
        cluster.getOperator().sendRequest(request, replies::add);
        for (int count = 0; count < 1_000 && replies.isEmpty(); count++) {
            scheduler.runFor(MILLISECOND_NS);
        }
        return replies.get(0);
    }
}
