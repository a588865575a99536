package io.bulkhead.lab.dataplane.replay;

/**
 * A change that a switch made to its tables.
 *
 * @param switchIndex the index in the network's switches
 * @param message a flow-mod, group-mod or meter-mod in OpenFlow 1.3 wire format; empty for a reboot
 */
@SuppressWarnings("ArrayRecordComponent") // Replay hands the array to the tables, and never compares changes.
public record TableChange(long timeNs, int switchIndex, byte[] message) {
    public boolean isReboot() {
        return message.length == 0;
    }
}
