package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.OpenFlowMessages.parseHex;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.projectfloodlight.openflow.protocol.OFMessage;

/** A switch with ports 1 to 4 and one controller. Messages pass through their wire format in both directions. */
final class SwitchFixture implements SwitchOutput {
    final OpenFlowSwitch device;
    final Controller controller;
    long nowNs;

    private final List<String> outcomes = new ArrayList<>();

    final class Controller {
        private final List<OFMessage> received = new ArrayList<>();
        final ControllerSession session = device.connect(message -> received.add(Messages.decode(message)));

        Controller() {
            send(FACTORY.buildHello().build());
        }

        /** Returns the messages received since the last call. */
        List<OFMessage> takeMessages() {
            List<OFMessage> messages = List.copyOf(received);
            received.clear();
            return messages;
        }

        List<OFMessage> send(OFMessage message) {
            return sendBytes(Messages.encode(message));
        }

        List<OFMessage> sendBytes(byte[] message) {
            device.receiveMessage(session, message, nowNs);
            return takeMessages();
        }

        <T> T request(OFMessage message, Class<T> replyType) {
            List<OFMessage> replies = send(message);
            assertThat(replies).singleElement().isInstanceOf(replyType);
            assertThat(replies.get(0).getXid()).isEqualTo(message.getXid());
            return replyType.cast(replies.get(0));
        }
    }

    SwitchFixture(SwitchLimits limits) {
        device = new OpenFlowSwitch(7, limits, this);
        for (int port = 1; port <= 4; port++) {
            device.addPort(port, 1000);
        }
        controller = new Controller();
    }

    void install(OFMessage... changes) {
        for (OFMessage change : changes) {
            assertThat(controller.send(change)).isEmpty();
        }
    }

    /** Returns "port:hex" for each output, or the reason for the drop. */
    List<String> forwardFrame(int inPort, String hex) {
        outcomes.clear();
        device.receiveFrame(device.getPort(inPort), new Frame(parseHex(hex)), nowNs);
        return getOutcomes();
    }

    List<String> getOutcomes() {
        return List.copyOf(outcomes);
    }

    @Override
    public void transmit(Port port, Frame frame, long nowNs) {
        outcomes.add(port.getNumber() + ":" + HexFormat.of().formatHex(frame.toByteArray()));
    }

    @Override
    public void onDrop(Frame frame, DropReason reason) {
        outcomes.add(reason.name());
    }
}
