package io.bulkhead.lab.dataplane;

import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * A handle to the running switches, links and endpoints of a deployment. Elements are named by their IDs in
 * network.json, and times are those of {@link LabClock}. Any thread may call any method.
 */
public interface EmulatedNetwork extends AutoCloseable {
    /** The links and switches of one fault. The caller expands an SRLG to its links. */
    record Elements(List<String> linkIds, List<String> switchIds) {}

    /** What a domain's switches do with the frames that are about to leave it after crossing it. */
    enum TransitPolicy {
        FORWARD,
        /** Drops the flows' packets, and forwards probes. */
        DROP_DATA,
        DROP_ALL,
        /** Forwards them, and fills each boundary link with copies, which exceed the reserved rates. */
        REPLAY
    }

    /** Returns the number of switch processes that take no commands yet. Call no other method until it is 0. */
    default int countStartingHosts() throws IOException {
        return 0;
    }

    /**
     * Fails {@code elements} at one instant, and blocks until then.
     *
     * @param isSilent whether ports keep their signal, so that only liveness detection finds the failure
     * @param notBeforeNs the requested instant, which is met if it is at least 50 ms ahead
     * @return the instant at which the fault took effect
     */
    long cut(Elements elements, boolean isSilent, long notBeforeNs) throws IOException;

    /** Undoes {@link #cut}, with the same timing. A switch returns with empty tables and no generation ID. */
    long repair(Elements elements, long notBeforeNs) throws IOException;

    /**
     * Declares new flows, or new revisions of flows. Call it before the requests are sent, since a table entry belongs
     * to the flow that had last declared its match. It does not wait for the switches.
     */
    void putFlows(Collection<FlowSpec> flows) throws IOException;

    /** Ends a flow's traffic; its table entries are still followed.  */
    void removeFlow(String flowId) throws IOException;

    /**
     * Starts one packet a second for every present and future flow, and 20 a second for {@code sampledFlowIds}.
     * Returns once all endpoints send, so time 0 can follow.
     */
    void startTraffic(Set<String> sampledFlowIds) throws IOException;

    /** Stops the flows' traffic, and waits until every packet has an outcome. */
    void stopTraffic() throws IOException;

    /**
     * Transmits {@code frames} in rotation from {@code switchId} into {@code linkId}, bypassing the switch's tables.
     * A later call for the same port replaces this one, and a {@code framesPerSecond} of 0 ends the injection.
     */
    void injectFrames(String switchId, String linkId, List<byte[]> frames, int framesPerSecond) throws IOException;

    void setTransitPolicy(String domainId, TransitPolicy policy) throws IOException;

    /** Brings all that was recorded until {@code endNs} to this machine, after {@link #stopTraffic}. */
    default void collectRecordings(long endNs) throws IOException {}

    /**
     * Writes paths.jsonl and packets.jsonl, after {@link #collectRecordings}, for the flows declared through this handle.
     * paths.jsonl has each flow's state at {@code timeZeroNs}, and every change until {@code endNs}.
     */
    void writeEvidence(long timeZeroNs, long endNs, Path outputDirectory) throws IOException;

    /** Closes this handle. The switches keep running until their {@link ProcessLauncher} stops them. */
    @Override
    void close();
}
