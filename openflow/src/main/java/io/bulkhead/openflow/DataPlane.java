package io.bulkhead.openflow;

import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.PacketMatch;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.PacketMatches;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The desired forwarding state of one domain's switches, which are named by their inventory numbers.
 *
 * <p>Changes accumulate until {@link #flush}. The driver remembers the desired state, and brings a switch that
 * connects to it by reading its tables and sending the difference. One thread calls every method and callback,
 * and no callback runs inside a call of this interface.
 */
public interface DataPlane {
    /** Stands for no label. */
    int NO_LABEL = 0;

    /** The lowest label that a segment or a route may use; MPLS reserves those below it. */
    int MIN_LABEL = 16;

    int MAX_LABEL = (1 << 20) - 1;

    /** Streams have {@link #STREAM_COUNT} numbers from this one on, above those of endpoints. */
    int FIRST_STREAM = 0xc0000;

    int STREAM_COUNT = MAX_LABEL - MIN_LABEL - FIRST_STREAM + 1;

    /** The limit of a hop that passes only the probes of {@link #sendDormantProbe}, and has no meter or counter of its own. */
    MeterLimit DORMANT_LIMIT = MeterLimit.ZERO;

    /** Stands for no round of counters. */
    long UNKNOWN_ROUND = 0;

    /** The least length of a token's frame, in bytes. */
    int SMALL_TOKEN_LENGTH = 60;

    /**
     * How a packet starts a leg.
     *
     * @param routeLabel the bottom label of a packet that leaves the domain; NO_LABEL if it goes to {@code endpoint}
     * @param endpoint the number of the destination endpoint, if {@code routeLabel} is NO_LABEL; or that of {@link #putStream},
     *     unless an ingress switch itself delivers the stream
     * @param segmentLabel the label of the rest of the leg at the next switch, or NO_LABEL if {@code outPort} is the
     *     leg's last port or leads to the endpoint's switch
     * @param outPort an interior port, a boundary port, or the endpoint's access port
     */
    record LegStart(int routeLabel, int endpoint, int segmentLabel, int outPort) {
        public boolean endsAtStream() {
            return routeLabel == NO_LABEL && endpoint >= FIRST_STREAM;
        }
    }

    /**
     * {@code port} is the destination port unless {@code isSourcePort}. A destination port's match wins.
     *
     * @param packets null for a plain flow; otherwise it stands for all but the source
     */
    record FlowMatch(
            int sourceEndpoint,
            int destinationIp,
            IpProtocol protocol,
            int port,
            boolean isSourcePort,
            @Nullable PacketMatch packets) {
        public FlowMatch(int sourceEndpoint, int destinationIp, IpProtocol protocol, int port, boolean isSourcePort) {
            this(sourceEndpoint, destinationIp, protocol, port, isSourcePort, null);
        }

        public FlowMatch(int sourceEndpoint, int destinationIp, IpProtocol protocol, int port) {
            this(sourceEndpoint, destinationIp, protocol, port, false);
        }

        public FlowMatch(int sourceEndpoint, PacketMatch packets) {
            this(sourceEndpoint, 0, IpProtocol.ANY, 0, false, packets);
        }

        /** Returns {@code PacketMatch.receiver}, or 0. Matches that differ only in this share their entries and their meter. */
        public long getReceiver() {
            return packets == null ? 0 : packets.getReceiver();
        }

        /** Returns whether this is the reply direction of a TCP flow, which matches the source port. */
        public boolean isTcpReply() {
            return packets == null
                    ? isSourcePort && protocol == IpProtocol.TCP
                    : packets.getIsSourcePort() && packets.getIpProtocol() == IpProtocols.TCP;
        }

        public FlowMatch withReceiver(long receiver) {
            return packets == null || receiver == getReceiver()
                    ? this
                    : new FlowMatch(
                            sourceEndpoint,
                            packets.toBuilder().setReceiver(receiver).build());
        }

        /** Returns null unless the packets are an Ethernet stream or IP multicast. */
        public @Nullable EthernetHeader findStreamHeader() {
            return packets == null ? null : PacketMatches.findStreamHeader(packets);
        }
    }

    /**
     * One path of a flow. {@code version} becomes the entry's cookie.
     *
     * @param isDuplicate only for a second path: it carries a copy of every packet, and is no standby
     */
    record IngressEntry(long version, LegStart start, boolean isDuplicate) {
        public IngressEntry(long version, LegStart start) {
            this(version, start, false);
        }
    }

    /**
     * The rules that a switch has, as the arguments that would put them. A label does not show whether it names a route or
     * an endpoint, so each {@link LegStart} has both readings. A rate is the reservation that gives the rule's meter.
     */
    record SwitchRules(
            List<SegmentRule> segments,
            List<HopRule> hops,
            List<IngressRule> ingresses,
            List<StreamRule> streams,
            IntSet blockedPorts) {}

    record SegmentRule(int label, int nextLabel, int outPort) {}

    /** {@code isLastHop} selects the reading of {@code start} that names an endpoint or a stream. */
    record HopRule(
            int boundaryPort, int routeLabel, int queueClass, long rateKbps, LegStart start, boolean isLastHop) {}

    record StreamRule(int stream, int endpoint, EthernetHeader header) {}

    /** The active entry is the first of {@code entries}. */
    record IngressRule(FlowMatch match, int queueClass, long rateKbps, List<IngressEntry> entries) {}

    /**
     * Starts to control the switches. Until then nothing is sent, so that the logged state can be restored. It acts
     * as a flush that changes every switch.
     */
    void start(long generation, Listener listener);

    /**
     * Raises the {@code generation_id} of the master role. The caller logs it, so that a switch with a higher one
     * shows that the log lacks changes. The next flush confirms it at each switch with changes since the last call.
     * Any other switch gets it before its next flushed change, and a few get it at each tick of the driver.
     */
    void setGeneration(long generation);

    /** Lets the next {@link #setGeneration} ignore the changes so far, and leave them to the one after it. */
    default void postponeGeneration() {}

    /** Makes a switch count as changed for the next {@link #setGeneration}, although its rules may be the same. */
    void markChanged(int switchNumber);

    /** Writes the flushed state to a switch for which {@link Listener#onTablesRead} returned false. */
    void resumeSwitch(int switchNumber);

    /** Swaps {@code label} for {@code nextLabel}, or pops it if that is NO_LABEL, and outputs to {@code outPort}. */
    void putSegment(int switchNumber, int label, int nextLabel, int outPort);

    void removeSegment(int switchNumber, int label);

    /**
     * Admits a route at a boundary port. A repeated call changes only the limit and the queue class.
     *
     * @param queueClass a constant of {@link io.bulkhead.model.QueueClasses}
     * @param limit a result of {@link io.bulkhead.model.QueueModel#getHopLimit}. A former burst stays for the drain time.
     */
    void putHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start);

    /** As {@link #putHop}, but may leave the deletion of the hop's dormant entry to the next call for that hop. */
    default void activateHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
        putHop(boundaryPort, routeLabel, queueClass, limit, start);
    }

    void removeHop(int boundaryPort, int routeLabel);

    /** Counts a route's packets that leave by a boundary port, without affecting them. */
    void putExitCounter(int boundaryPort, int routeLabel);

    void removeExitCounter(int boundaryPort, int routeLabel);

    /** Delivers the packets of the legs that end at {@code rule.stream()}. */
    void putStream(StreamRule rule);

    void removeStream(StreamRule rule);

    /** Sets a flow's entries. Traffic moves in one step, and only after the meter exists. */
    void putIngress(
            FlowMatch match, int queueClass, long rateKbps, IngressEntry active, @Nullable IngressEntry standby);

    /** Encodes the entries, and changes nothing. The result has the effect of {@link #putIngress}. */
    default Runnable prepareIngress(
            FlowMatch match, int queueClass, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        return () -> putIngress(match, queueClass, rateKbps, active, standby);
    }

    void removeIngress(FlowMatch match);

    /** Sets the count of dropped packets with which the first reading of a flow's meter is compared. */
    void restoreDropCount(FlowMatch match, long dropCount);

    /** Drops, or admits again, the packets that arrive at an interior port. */
    void setPortBlocked(int switchNumber, int switchPort, boolean isBlocked);

    /**
     * Sends the changes. {@code onConfirmed} runs, in the order of the flushes, when each switch with changes in this
     * or an earlier flush has answered a barrier or has been reported to {@link Listener#onSwitchUnavailable}.
     */
    void flush(Runnable onConfirmed);

    /** Sends the changes of one switch. It may leave the barrier, and so the switch's reply, to the next flush or tick. */
    default void sendChanges(int switchNumber) {
        flush(() -> {});
    }

    /** Sends all changes and frames at once. It may request no reply, so only a flush after {@link #setGeneration} confirms them. */
    default void sendSwitchovers() {
        flush(() -> {});
    }

    /** Has the next {@link #flush} also wait for each switch that has a port down, and so for any repair that it has sent. */
    void recheckDownPorts();

    /** Sends {@code payload}, of at most 1,400 bytes, to the controller at the other end of a boundary link. */
    void sendToNeighbour(int boundaryPort, byte[] payload);

    /** Sends a probe out of a boundary port. It follows the route, and goes to the last domain's controller. */
    void sendProbe(int boundaryPort, int routeLabel, long nonce);

    /** As {@link #sendProbe}, but in the queue of {@code queueClass} on the first link too, so that it overtakes no data. */
    void sendQueuedProbe(int boundaryPort, int routeLabel, int queueClass, long nonce);

    /** As {@link #sendProbe}, but hops of {@link #DORMANT_LIMIT} pass the probe too. */
    void sendDormantProbe(int boundaryPort, int routeLabel, long nonce);

    /**
     * Reads the hop and exit counters of {@code routeLabels}, or of all routes if that is null. Each switch's answer goes
     * to {@link Listener#onHopCounters}, with {@code round}. A switch that has too many unanswered reads is skipped.
     */
    void requestHopCounters(long round, @Nullable IntSet routeLabels);

    /**
     * Runs {@code onReply} when the switch has executed all that was sent to it; never, if the connection is lost first.
     * Returns false if the switch is unknown, disconnected or silent.
     */
    boolean pingSwitch(int switchNumber, Runnable onReply);

    /** Sends {@code nonce} out of a port, to {@link Listener#onLinkToken} at the link's other end. Returns whether it was sent. */
    boolean sendLinkToken(int switchNumber, int switchPort, long nonce, int frameLength);

    /** As {@link #sendLinkToken}, but the tables of the next switch return the token to the port that sent it. */
    boolean sendLoopbackToken(int switchNumber, int switchPort, long nonce, int frameLength);

    /** Injects a link token into the switch's tables, as if it had arrived at an interior port. It crosses no link. */
    void sendLocalToken(int switchNumber, int switchPort, long nonce);

    /** Passes the counters of a switch's ports to {@code onRead}; never, if the switch does not provide them. */
    void readPortCounters(int switchNumber, Consumer<List<PortCounters>> onRead);

    /**
     * Passes the counts of each path of a switch's active ingress entries, and of its hops and exit counters to {@code onRead}; never, if the switch does
     * not provide them. It omits the hops whose probes have their own meter. A {@link RuleId.ProbeLimitId} without a label has
     * the probes that have reached a boundary port's shared meter.
     */
    void readRuleCounts(int switchNumber, Consumer<List<RuleCount>> onRead);

    /** The packets that have passed a rule's meter, and those that it has dropped. The counts may restart at any time. */
    record RuleCount(RuleId id, long packetCount, long droppedCount) {}

    /**
     * Passes to {@code onRead} an upper bound of the packets from a switch's access ports that its tables have seen, and that
     * belong to no flow; never, if the switch does not count them.
     */
    void readFlowlessCount(int switchNumber, LongConsumer onRead);

    /**
     * The packet and byte counts of one port. A count that the switch does not keep is negative.
     *
     * @param receiveDropCount the received frames that were dropped or had errors, as far as the switch counts them
     * @param ageNs the time since the port's creation, on the switch's clock
     */
    record PortCounters(
            int port,
            long receivedCount,
            long sentCount,
            long sentByteCount,
            long receiveDropCount,
            long sendDropCount,
            long ageNs) {}

    /**
     * How a synchronized switch differed from the desired state.
     *
     * @param missingCount the entries and meters that were absent or altered
     * @param repairedMeterCount the meters whose rate or burst had been altered, and is correct again
     * @param missingVersions the cookies of the missing active ingress entries
     */
    record AuditResult(int missingCount, int repairedMeterCount, int unexpectedCount, LongSet missingVersions) {
        public boolean hasDifference() {
            return missingCount + repairedMeterCount + unexpectedCount > 0;
        }
    }

    /**
     * The packets, probes included, that passed a hop's meter or an exit counter. The count restarts when the switch
     * does and, on Open vSwitch, when the rate changes.
     */
    record HopCounter(int boundaryPort, int routeLabel, long packetCount) {}

    interface Listener {
        /** Starts the reason of a switch that rejected a rule which all flows need. The OpenFlow error follows. */
        String REJECTED_CHANGE = "rejected a change: ";

        /**
         * The switch has this {@code generation_id}, which is at most 0 if it has had no master since it started.
         * {@link #confirmLeadership} follows, then the role request.
         */
        default void onGenerationRead(int switchNumber, long generation) {}

        /** Returns whether the switch may be written now. Otherwise it keeps its rules until {@link #resumeSwitch}. */
        default boolean onTablesRead(int switchNumber, Supplier<SwitchRules> rules) {
            return true;
        }

        /** Runs {@code onConfirmed} once a quorum has confirmed that this replica still leads. */
        void confirmLeadership(Runnable onConfirmed);

        /**
         * The switch has been read, and these are the cookies of its active ingress entries. Changes that are flushed before
         * this returns take part in the comparison, so the caller can adopt what an earlier leader did without logging it.
         */
        default void onActiveVersions(int switchNumber, LongSet versions) {}

        /** The switch has the desired state, and its ports have been reported. */
        void onSwitchReady(int switchNumber);

        /**
         * The switch is disconnected, silent or lacks an essential rule. Its forwarding is unknown, not down. The call is
         * repeated when the reason changes.
         */
        void onSwitchUnavailable(int switchNumber, String reason);

        /**
         * The switch's capacity has changed, or it still lacks rules that it rejected. It stays available, and gets those
         * rules when it accepts them. The call precedes the confirmation of the flush that put them.
         */
        default void onSwitchCapacity(int switchNumber, SwitchCapacity capacity) {}

        void onPortStatus(int switchNumber, int switchPort, boolean isUp);

        /**
         * Each report of a port, before any echo has confirmed it for {@link #onPortStatus}.
         *
         * @param isOutage it was up before
         * @param speedKbps 0 if the switch does not know it
         */
        default void onPortReported(int switchNumber, int switchPort, boolean isUp, boolean isOutage, long speedKbps) {}

        void onNeighbourMessage(int boundaryPort, byte[] payload);

        void onProbe(long nonce);

        /** A probe, which may be malformed, has passed this last hop and its port's shared meter. */
        default void onLastHopProbe(int boundaryPort, int routeLabel) {}

        /** A token of {@link #sendLinkToken} has arrived at this port. */
        default void onLinkToken(int switchNumber, int switchPort, long nonce) {}

        /** A host has sent a fragmented datagram. It belongs to the first of {@code matches} that a flow has, if any. */
        default void onFragmentDropped(List<FlowMatch> matches) {}

        /** The meter of this flow has dropped packets since its previous reading, or its {@code dropCount} has restarted or is read for the first time. */
        default void onDropCountChanged(FlowMatch match, long dropCount, boolean hasNewDrops) {}

        /** A periodic audit has ended. The driver repairs a difference by itself, and then audits the switch again. */
        default void onTablesAudited(int switchNumber, AuditResult result) {}

        /** By switch number, the address of a second device with the same datapath ID. Replaces the previous map. */
        default void onDuplicateSwitches(Int2ObjectMap<String> addresses) {}

        /**
         * {@code asOfRound} is the latest round whose earlier packets the counts all include, or {@link #UNKNOWN_ROUND}.
         * It precedes {@code round} if the switch caches its counters.
         */
        void onHopCounters(long round, long asOfRound, List<HopCounter> counters);
    }
}
