package io.bulkhead.openflow.session;

import java.util.List;
import org.projectfloodlight.openflow.protocol.OFMessage;

/** An ordered, reliable connection to a switch. Neither method calls back into the driver. */
public interface SwitchChannel {
    /** Takes ownership of {@code messages}. */
    void send(List<OFMessage> messages);

    void close();
}
