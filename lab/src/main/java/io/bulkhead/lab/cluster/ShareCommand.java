package io.bulkhead.lab.cluster;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.bulkhead.lab.process.ProcessGroup.Signal;
import io.bulkhead.lab.workload.Action.Disk;
import java.util.List;

/** A request to the {@link Share} of one machine. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(ShareCommand.Kill.class),
    @JsonSubTypes.Type(ShareCommand.SendSignal.class),
    @JsonSubTypes.Type(ShareCommand.Restart.class),
    @JsonSubTypes.Type(ShareCommand.SaveDisks.class),
    @JsonSubTypes.Type(ShareCommand.GetFailure.class),
    @JsonSubTypes.Type(ShareCommand.SendLogs.class),
    @JsonSubTypes.Type(ShareCommand.Stop.class)
})
sealed interface ShareCommand {
    record Kill(List<String> replicas) implements ShareCommand {}

    record SendSignal(List<String> replicas, Signal signal) implements ShareCommand {}

    record Restart(List<String> replicas, Disk disk) implements ShareCommand {}

    /** Copies each replica's disk for {@link Disk#OLD}. */
    record SaveDisks(List<String> replicas) implements ShareCommand {}

    /** Answers with the description of a process that has exited by itself, or with an empty string. */
    record GetFailure() implements ShareCommand {}

    /** Answers with the files of the log directory. */
    record SendLogs() implements ShareCommand {}

    record Stop() implements ShareCommand {}
}
