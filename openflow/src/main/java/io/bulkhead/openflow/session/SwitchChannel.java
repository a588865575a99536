package io.bulkhead.openflow.session;

import java.util.List;

/** An ordered, reliable connection to a switch. Neither method calls back into the driver. */
public interface SwitchChannel {
    /** Takes ownership of the list. Each array is one message in wire format, and must not be modified. */
    void send(List<byte[]> messages);

    void close();
}
