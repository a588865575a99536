package io.bulkhead.lab.dataplane.ovs;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.softswitch.pipeline.Messages;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.projectfloodlight.openflow.protocol.OFFlowMod;
import org.projectfloodlight.openflow.types.U64;

class ChangeBatchTest {
    private static final OFFlowMod ADD_SEGMENT = FACTORY.buildFlowAdd().build();
    private static final OFFlowMod DELETE_SEGMENT =
            FACTORY.buildFlowDeleteStrict().setTableId(ADD_SEGMENT.getTableId()).build();
    private static final OFFlowMod ADD_INGRESS =
            FACTORY.buildFlowAdd().setCookie(U64.of(7)).build();

    private final ChangeBatch batch = new ChangeBatch();

    @Test
    void ordersAdditionsThenIngressEntriesThenDeletions() {
        batch.addChange(1, DELETE_SEGMENT);
        batch.addChange(2, ADD_INGRESS);
        batch.addChange(3, ADD_SEGMENT);

        assertThat(describeChanges()).containsExactly("3 ADD", "2 ADD", "1 DELETE_STRICT");
    }

    @Test
    void entryThatIsDeletedAndAddedAgainRemains() {
        batch.addChange(1, DELETE_SEGMENT);
        batch.addChange(1, ADD_SEGMENT);

        assertThat(describeChanges()).containsExactly("1 ADD");
    }

    @Test
    void restartDiscardsEarlierChangesOfItsSwitch() {
        batch.addChange(1, ADD_SEGMENT);
        batch.addChange(2, ADD_SEGMENT);
        batch.addRestart(1);

        assertThat(describeChanges()).containsExactly("1 restart", "2 ADD");
    }

    private List<String> describeChanges() {
        return batch.toTableChanges(0).stream()
                .map(change -> change.switchIndex() + " "
                        + (change.isReboot()
                                ? "restart"
                                : ((OFFlowMod) Messages.decode(change.message())).getCommand()))
                .toList();
    }
}
