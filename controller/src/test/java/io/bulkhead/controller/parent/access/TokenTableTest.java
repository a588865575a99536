package io.bulkhead.controller.parent.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.RegisterGateway;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.junit.jupiter.api.Test;

class TokenTableTest {
    @Test
    void backupThatListsNoGatewaySuspendsTheConfiguredTokens() {
        TokenTable table = new TokenTable(unused -> new Long2ObjectOpenHashMap<>(), write -> {});

        table.suspendTokens(1_000);
        table.registerGateway(
                RegisterGateway.newBuilder().setName("gateway-1").setFileId(1).build());

        assertThat(table.getTokenSet().getRegistry().getSuspendedBeforeMs()).isEqualTo(1_000);
    }

    @Test
    void gatewayThatTheBackupDoesNotListSuspendsTheConfiguredTokensIfItHasReplacedItsId() {
        TokenTable table = new TokenTable(unused -> new Long2ObjectOpenHashMap<>(), write -> {});
        RegisterGateway.Builder gateway = RegisterGateway.newBuilder().setFileId(1);
        table.registerGateway(gateway.setName("gateway-3").build());
        table.suspendTokens(1_000);

        table.registerGateway(gateway.setName("gateway-1").build());
        assertThat(table.getTokenSet().getRegistry().getSuspendedBeforeMs()).isZero();
        table.registerGateway(
                gateway.setName("gateway-2").setHasReplacedId(true).build());
        assertThat(table.getTokenSet().getRegistry().getSuspendedBeforeMs()).isEqualTo(1_000);
    }
}
