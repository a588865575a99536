package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetAlarms;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.ReadAudit;
import io.bulkhead.simulator.cluster.Group;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A top group that has lost state issues no identifier that the lost state gave to a client or a child. */
class LostIdentifiersTest {
    private enum Loss {
        BACKUP,
        OLD_DISKS,
        EMPTY_DISKS
    }

    private final ChainFixture fixture = new ChainFixture("200 a b");
    private final Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);

    @ParameterizedTest
    @EnumSource(Loss.class)
    void revisionsAndSequencesRiseAcrossRepeatedLosses(Loss loss) {
        FlowSpec.Builder flow = fixture.createFlow("a", "b");
        fixture.putFlow(flow, 1_000);
        parent.saveBackup();
        List<FlowRecord> records = new ArrayList<>();
        for (int round = 1; round <= 3; round++) {
            // No child learns the revision of a refused request.
            records.add(fixture.getRecord(fixture.putFlow(flow.setMaxLatencyUs(round), 3_000)));
            loseState(loss);
        }
        assertThat(records).map(FlowRecord::getRevision).isSorted().doesNotHaveDuplicates();
        assertThat(records).map(FlowRecord::getSequence).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void pathOfTheLostStateDoesNotCountForANewRequest() {
        FlowSpec.Builder flow = fixture.createFlow("a", "b");
        fixture.putFlow(flow, 1_000);
        loseState(Loss.EMPTY_DISKS);
        FlowSpec wider = fixture.putFlow(flow.setBandwidthKbps(5_000), 5_000);
        parent.saveBackup();
        loseState(Loss.BACKUP);

        assertThat(fixture.getRecord(wider).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(wider).getPaths(0).getBandwidthKbps()).isEqualTo(5_000);
    }

    @Test
    void auditSequencesAndAlarmIdsRiseAcrossRestores() {
        parent.saveBackup();
        List<Long> auditSequences = new ArrayList<>();
        List<Long> alarmIds = new ArrayList<>();
        for (int round = 1; round <= 3; round++) {
            fixture.quarantineDomain("b");
            fixture.putFlow(fixture.createFlow("a", "b"), 2_000);
            sendRequest(GatewayMessage.newBuilder()
                            .setReadAudit(ReadAudit.newBuilder().setBeforeSequence(Long.MAX_VALUE)))
                    .getAuditPage()
                    .getEntriesList()
                    .stream()
                    .map(AuditPage.Entry::getSequence)
                    .forEach(auditSequences::add);
            sendRequest(GatewayMessage.newBuilder().setGetAlarms(GetAlarms.getDefaultInstance()))
                    .getAlarmList()
                    .getAlarmsList()
                    .stream()
                    .filter(alarm -> alarm.getKind().equals("domain_quarantined"))
                    .map(AlarmRecord::getId)
                    .forEach(alarmIds::add);
            loseState(Loss.BACKUP);
        }
        assertThat(auditSequences).hasSize(5).doesNotHaveDuplicates();
        assertThat(alarmIds).hasSize(3).doesNotHaveDuplicates();
    }

    private LeaderMessage sendRequest(GatewayMessage.Builder request) {
        List<LeaderMessage> replies = new ArrayList<>();
        fixture.cluster.getOperator().sendRequest(request, replies::add);
        fixture.runForMs(500);
        return replies.get(0);
    }

    private void loseState(Loss loss) {
        if (loss == Loss.BACKUP) {
            parent.restoreBackup(SECOND_NS);
        } else {
            parent.loseDisks(loss == Loss.OLD_DISKS, SECOND_NS);
        }
        fixture.runForMs(8_000);
    }
}
