package io.bulkhead.lab.dataplane;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.bulkhead.lab.dataplane.EmulatedNetwork.TransitPolicy;
import io.bulkhead.lab.dataplane.FlowRegistry.Traffic;
import io.bulkhead.softswitch.link.Condition;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.List;

/**
 * A request to a {@link LabSwitchHost}. The host answers with a JSON array of one number for each of its
 * partitions, which is 0 unless the command says otherwise.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(HostCommand.SetCondition.class),
    @JsonSubTypes.Type(HostCommand.SetTraffic.class),
    @JsonSubTypes.Type(HostCommand.StopTraffic.class),
    @JsonSubTypes.Type(HostCommand.InjectFrames.class),
    @JsonSubTypes.Type(HostCommand.SetTransitPolicy.class),
    @JsonSubTypes.Type(HostCommand.FlushRecordings.class),
    @JsonSubTypes.Type(HostCommand.SendRecordings.class)
})
sealed interface HostCommand {

    /** Answers with one number: the time at which it takes effect in all partitions. */
    record SetCondition(List<Integer> linkIndexes, List<Integer> switchIndexes, Condition condition, long timeNs)
            implements HostCommand {}

    record SetTraffic(List<Traffic> flows) implements HostCommand {}

    /** Answers with the number of packets sent minus the number finished, whose sum is the number in flight. */
    record StopTraffic() implements HostCommand {}

    record InjectFrames(int linkEnd, List<byte[]> frames, int framesPerSecond) implements HostCommand {
        public InjectFrames {
            if (framesPerSecond > 0 && frames.isEmpty()) {
                throw new IllegalArgumentException("frames is empty, but framesPerSecond=" + framesPerSecond);
            }
            for (byte[] frame : frames) {
                if (frame.length < Frame.ETHERNET_HEADER_LENGTH || frame.length > Frame.MAX_LENGTH) {
                    throw new IllegalArgumentException("a frame has " + frame.length + " bytes; expected "
                            + Frame.ETHERNET_HEADER_LENGTH + " to " + Frame.MAX_LENGTH);
                }
            }
        }
    }

    record SetTransitPolicy(int domainIndex, TransitPolicy policy) implements HostCommand {}

    record FlushRecordings() implements HostCommand {}

    /** Answers with the files of the recordings instead of numbers. */
    record SendRecordings() implements HostCommand {}
}
