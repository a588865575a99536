package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.TokenFingerprints;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevocationRecoveryTest {
    private static final TokenRecord REVOKED_TOKEN = TokenRecord.newBuilder()
            .setName("leaked")
            .setSecretHash(ByteString.copyFromUtf8("the hash of the secret"))
            .setRevoked(true)
            .build();

    @ParameterizedTest
    @ValueSource(strings = {"", "a=west b=east"})
    void restoredParentAnnouncesItselfWithTheRevocationsOfItsChildren(String regions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(regions),
                "200 a b");
        Operator operator = fixture.cluster.getOperator();
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        operator.sendRequest(GatewayMessage.newBuilder().setPutToken(REVOKED_TOKEN), reply -> {});
        fixture.runForMs(1_000);

        parent.restoreBackup(SECOND_NS);
        fixture.cluster.getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 3 * SECOND_NS, true));
        fixture.runForMs(15_000);

        assertThat(operator.getLeadership().getTokenSet().getLostRevocationsList())
                .containsExactly(TokenFingerprints.computeFingerprint(REVOKED_TOKEN));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void restoredParentAnnouncesNoRevokedTokenAsValidWhileItsChildrenAreDown() {
        checkState(!isRevokedTokenValidAfterRestore(3 * SECOND_NS));

        assertThat(isRevokedTokenValidAfterRestore(60 * SECOND_NS))
                .as("the revoked token is valid")
                .isFalse();
    }

    private static boolean isRevokedTokenValidAfterRestore(long childOutageNs) {
        ChainFixture fixture = new ChainFixture("200 a b");
        Operator operator = fixture.cluster.getOperator();
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
        operator.sendRequest(
                GatewayMessage.newBuilder()
                        .setPutToken(REVOKED_TOKEN.toBuilder().setRevoked(false)),
                reply -> {});
        fixture.runForMs(1_000);
        parent.saveBackup();
        operator.sendRequest(GatewayMessage.newBuilder().setPutToken(REVOKED_TOKEN), reply -> {});
        fixture.runForMs(1_000);

        parent.restoreBackup(SECOND_NS);
        List.of("a", "b")
                .forEach(id -> fixture.cluster.getGroup(id).injectFault(Group.Fault.KILL, childOutageNs, true));
        fixture.runForMs(15_000);

        TokenSet tokens = operator.getLeadership().getTokenSet();
        return tokens.getTokensList().stream()
                        .anyMatch(token -> token.getName().equals(REVOKED_TOKEN.getName()) && !token.getRevoked())
                && !tokens.getLostRevocationsList().contains(TokenFingerprints.computeFingerprint(REVOKED_TOKEN));
    }
}
