package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.controller.PeerHandler;
import io.bulkhead.protocol.Connection;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PeerRouterTest implements PeerHandler<String, String> {
    private final List<String> events = new ArrayList<>();
    private final PeerRouter<String, String> router =
            new PeerRouter<>(message -> message.startsWith("welcome"), peer -> events.add("penalize " + peer));
    private final Connection<String> connection = new Connection<>() {
        @Override
        public void send(String message) {}

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close(String reason) {
            events.add("close");
        }
    };

    PeerRouterTest() {
        router.onConnected(connection, new Identity(Role.CONTROLLER, "parent", "controller-parent-1"));
    }

    @Test
    void aNewControllerGetsTheConnectionAndTheLastRetainedMessage() {
        List.of("welcome 1", "welcome 2", "commands").forEach(message -> router.onMessage(connection, message));

        router.attachHandler(this);

        assertThat(events).containsExactly("connect parent", "welcome 2");
    }

    @Test
    void aRetainedMessageEndsWithItsConnection() {
        router.onMessage(connection, "welcome 1");
        router.onDisconnected(connection);

        router.attachHandler(this);

        assertThat(events).isEmpty();
    }

    @Test
    void theNextControllerSeesNothingOfThePreviousSession() {
        router.attachHandler(this);
        router.detachHandler();

        router.onMessage(connection, "welcome 1");
        router.attachHandler(this);
        router.onDisconnected(connection);

        assertThat(events).containsExactly("connect parent", "close");
    }

    @Test
    void namesThePeerWhoseMessageThrows() {
        router.attachHandler(this);

        assertThatThrownBy(() -> router.onMessage(connection, "invalid")).hasMessage("invalid");
        assertThat(events).endsWith("penalize parent");
    }

    @Override
    public void onConnected(Connection<String> connection, String peerName) {
        events.add("connect " + peerName);
    }

    @Override
    public void onMessage(Connection<String> connection, String message) {
        if (message.equals("invalid")) {
            throw new IllegalStateException(message);
        }
        events.add(message);
    }

    @Override
    public void onDisconnected(Connection<String> connection) {
        events.add("disconnect");
    }
}
