package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.runtime.Conditions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationRecoveryTest {
    private static final TokenRecord REVOKED_TOKEN = TokenRecord.newBuilder()
            .setName("leaked")
            .setSecretHash(ByteString.copyFromUtf8("the hash of the secret"))
            .setRevoked(true)
            .build();

    @ParameterizedTest
    @ValueSource(strings = {"", "a=west b=east"})
    void restoredParentAnnouncesNoRevokedTokenAsValidWhileItsChildrenAreDown(String regions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(regions),
                "200 a b");
        Operator operator = fixture.cluster.getOperator();
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
        TokenRecord token = REVOKED_TOKEN.toBuilder().setRevoked(false).build();
        operator.sendRequest(GatewayMessage.newBuilder().setPutToken(token), reply -> {});
        fixture.runForMs(1_000);
        parent.saveBackup();
        operator.sendRequest(GatewayMessage.newBuilder().setPutToken(REVOKED_TOKEN), reply -> {});
        fixture.runForMs(1_000);

        parent.restoreBackup(SECOND_NS);
        fixture.cluster.getGroups().stream()
                .filter(group -> group != parent)
                .forEach(group -> group.injectFault(Group.Fault.KILL, 60 * SECOND_NS, true));
        fixture.runForMs(15_000);

        assertThat(operator.getLeadership().getTokenSet().getTokensList())
                .containsExactly(token.toBuilder().setSuspended(true).build());
    }
}
