package io.bulkhead.openflow.pipeline;

import static io.bulkhead.openflow.DataPlane.MAX_LABEL;
import static io.bulkhead.openflow.DataPlane.MIN_LABEL;
import static io.bulkhead.openflow.pipeline.MeterIds.NO_METER;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.HopCounter;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.RuleCount;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.RuleId.ExitCounterId;
import io.bulkhead.openflow.RuleId.FragmentSampleId;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.RuleId.IngressId;
import io.bulkhead.openflow.RuleId.InteriorPortId;
import io.bulkhead.openflow.RuleId.LoopbackId;
import io.bulkhead.openflow.RuleId.ProbeLimitId;
import io.bulkhead.openflow.RuleId.RouteRuleId;
import io.bulkhead.openflow.RuleId.SegmentId;
import io.bulkhead.openflow.RuleId.StrayTokenSampleId;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.MeterStatistics;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The flow entries and meters that one switch should have. Changes are staged until {@link #commit}. */
public final class DesiredTables {
    // The key of an entry has its kind in the top bits. Ingress keys need all bits but the first.
    private static final long SEGMENT_KEYS = 0;
    private static final long STREAM_KEYS = 1L << 58;
    private static final long CLASSIFIER_KEYS = 1L << 59;
    private static final long CLASSIFIED_INGRESS_KEYS = 1L << 60;
    private static final long STAGE_KEYS = CLASSIFIED_INGRESS_KEYS | 1L << 59;
    private static final long HOP_KEYS = 1L << 61;
    private static final long STREAM_HOP_BIT = 1L << 59;
    private static final long DORMANT_HOP_KEYS = HOP_KEYS | 1L << 60;
    private static final long DORMANT_LIMIT_BIT = 1L << 59;
    private static final long EXIT_COUNTER_KEYS = 2L << 61;
    private static final long PROBE_LIMIT_KEYS = EXIT_COUNTER_KEYS | 1L << 60;
    private static final long INTERIOR_PORT_KEYS = 3L << 61;
    private static final long FRAGMENT_SAMPLE_KEYS = INTERIOR_PORT_KEYS | 1L << 60;
    private static final long STRAY_TOKEN_SAMPLE_KEY = FRAGMENT_SAMPLE_KEYS | 1L << 59;
    private static final long LOOPBACK_KEY = STRAY_TOKEN_SAMPLE_KEY + 1;
    private static final long SYN_FILTER_KEYS = LOOPBACK_KEY + 1;
    private static final long PRIORITY_TAG_KEYS = SYN_FILTER_KEYS + 2;
    private static final long INGRESS_KEYS = 1L << 63;
    private static final long STANDBY_BIT = 1;
    private static final int PLAIN_KEY_SOURCE_COUNT = 1 << 12;

    /** The encoded entries and meter of one flow. */
    public static final class IngressRules {
        private final long key;
        private final FlowIngress flow;
        private final Rule active;
        private final @Nullable Rule standby;

        private IngressRules(long key, FlowIngress flow, Rule active, @Nullable Rule standby) {
            this.flow = flow;
            this.key = key;
            this.active = active;
            this.standby = standby;
        }
    }

    private final SwitchLayout layout;
    private final Pipeline pipeline;
    private final StagedRules rules = new StagedRules();
    private final MeterIds meterIds;
    private final TableCapacity capacity;
    private final RateMeters rateMeters;
    private final InlineExits inlineExits;
    private final Classifiers classifiers;
    private final DormantHops dormantHops;
    private final SynFilter synFilter = new SynFilter(rules, SYN_FILTER_KEYS);
    private final RateStages stages;
    private final StreamReceivers receivers = new StreamReceivers();
    private final Long2ObjectOpenHashMap<Rule> countedEntriesByMeter = new Long2ObjectOpenHashMap<>();
    private long nextSerialNumber;
    private int ingressRuleCount;

    public DesiredTables(SwitchLayout layout) {
        this.layout = layout;
        pipeline = new Pipeline(layout);
        inlineExits = new InlineExits(layout);
        classifiers = new Classifiers(layout, rules, CLASSIFIER_KEYS);
        dormantHops = new DormantHops(layout, rules, DORMANT_LIMIT_BIT);
        stages = new RateStages(pipeline, rules, STAGE_KEYS);
        List<byte[]> fixedEntries = new ArrayList<>();
        List<byte[]> fixedMeters = new ArrayList<>();
        pipeline.compileFixedState(fixedEntries::add, fixedMeters::add);
        long maxFixedMeterId =
                fixedMeters.stream().mapToLong(MeterMods::getMeterId).max().orElse(0);
        meterIds = new MeterIds((int) maxFixedMeterId + 1);
        capacity = new TableCapacity(rules, meterIds);
        rateMeters = new RateMeters(rules, capacity);
        fixedEntries.forEach(entry -> capacity.addDesiredEntries(entry, 1));
        capacity.addDesiredMeters(fixedMeters.size());
        layout.getInteriorPorts().forEach(port -> setPortBlocked(port, false));
        if (!layout.getInteriorPorts().isEmpty()) {
            rules.stage(LOOPBACK_KEY, new Rule(new LoopbackId(), Pipeline.compileLoopback(), null));
        }
        for (AccessPort endpoint : layout.getEndpoints()) {
            int port = endpoint.getSwitchPort();
            rules.stage(
                    FRAGMENT_SAMPLE_KEYS | (long) endpoint.getVlanId() << Integer.SIZE | Integer.toUnsignedLong(port),
                    new Rule(
                            new FragmentSampleId(port),
                            AccessEntries.compileFragmentSample(endpoint),
                            Meters.createFragmentMeter()));
            stageDeliveryQueues(
                    endpoint.getNumber(), queueClass -> AccessEntries.compileDelivery(endpoint, queueClass));
        }
        if (!layout.getEndpoints().isEmpty()) {
            rules.stage(
                    STRAY_TOKEN_SAMPLE_KEY,
                    new Rule(
                            new StrayTokenSampleId(),
                            Pipeline.compileStrayTokenSample(),
                            Meters.createStrayTokenMeter()));
            for (int etherType : List.of(Pipeline.IPV4, AccessEntries.ARP)) {
                byte[] entry = AccessEntries.compilePriorityTagRemoval(etherType);
                rules.stage(PRIORITY_TAG_KEYS + etherType, new Rule(new RuleId.PriorityTagId(etherType), entry, null));
            }
        }
        commit();
    }

    public TableCapacity getCapacity() {
        return capacity;
    }

    public RateMeters getRateMeters() {
        return rateMeters;
    }

    public DormantHops getDormantHops() {
        return dormantHops;
    }

    public void putSegment(int label, int nextLabel, int outPort) {
        rules.stage(
                getLabelKey(SEGMENT_KEYS, 0, label),
                new Rule(new SegmentId(label), pipeline.compileSegment(label, nextLabel, outPort), null));
    }

    public void removeSegment(int label) {
        rules.stage(getLabelKey(SEGMENT_KEYS, 0, label), null);
    }

    public void putHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
        boolean hadProbeLimit = hasProbeLimit(boundaryPort, routeLabel);
        removeHop(boundaryPort, routeLabel);
        stageHop(boundaryPort, routeLabel, queueClass, limit, start);
        if (hadProbeLimit) {
            putProbeLimit(boundaryPort, routeLabel);
        }
    }

    private void stageHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
        if (limit.equals(DataPlane.DORMANT_LIMIT)) {
            dormantHops.putHop(
                    getLabelKey(DORMANT_HOP_KEYS, boundaryPort, routeLabel),
                    new HopId(boundaryPort, routeLabel),
                    pipeline.compileDormantHop(boundaryPort, routeLabel, start));
        } else {
            activateHop(boundaryPort, routeLabel, queueClass, limit, start);
        }
    }

    /** The entry overrides a dormant one. */
    public void activateHop(int boundaryPort, int routeLabel, int queueClass, MeterLimit limit, LegStart start) {
        rules.stage(
                getLabelKey(HOP_KEYS, boundaryPort, routeLabel),
                new Rule(
                        new HopId(boundaryPort, routeLabel),
                        pipeline.compileHop(boundaryPort, routeLabel, queueClass, start),
                        Meters.createRuleMeter(limit)));
        if (start.endsAtStream()) {
            rules.stage(
                    getLabelKey(HOP_KEYS | STREAM_HOP_BIT, boundaryPort, routeLabel),
                    new Rule(
                            new RuleId.StreamHopId(boundaryPort, routeLabel),
                            pipeline.compileStreamProbes(boundaryPort, routeLabel, queueClass, start),
                            null));
        }
    }

    public void removeHop(int boundaryPort, int routeLabel) {
        dormantHops.removeHop(getLabelKey(DORMANT_HOP_KEYS, boundaryPort, routeLabel));
        rules.stage(getLabelKey(HOP_KEYS, boundaryPort, routeLabel), null);
        rules.stage(getLabelKey(HOP_KEYS | STREAM_HOP_BIT, boundaryPort, routeLabel), null);
        rules.stage(getLabelKey(PROBE_LIMIT_KEYS, boundaryPort, routeLabel), null);
    }

    public boolean hasProbeLimit(int boundaryPort, int routeLabel) {
        return rules.findLatest(getLabelKey(PROBE_LIMIT_KEYS, boundaryPort, routeLabel)) != null;
    }

    /** Gives the probes of a last hop their own meter, until the hop is removed. Does nothing if it is absent. */
    public void putProbeLimit(int boundaryPort, int routeLabel) {
        Rule hop = rules.findLatest(getLabelKey(HOP_KEYS, boundaryPort, routeLabel));
        if (hop == null) {
            hop = rules.findLatest(getLabelKey(DORMANT_HOP_KEYS, boundaryPort, routeLabel));
        }
        if (hop != null) {
            rules.stage(
                    getLabelKey(PROBE_LIMIT_KEYS, boundaryPort, routeLabel),
                    new Rule(
                            new ProbeLimitId(boundaryPort, routeLabel),
                            pipeline.compileRouteProbeLimit(boundaryPort, routeLabel, hop.getEntry()),
                            Meters.createRouteProbeMeter()));
        }
    }

    public void putExitCounter(int boundaryPort, int routeLabel) {
        rules.stage(
                getLabelKey(EXIT_COUNTER_KEYS, boundaryPort, routeLabel),
                new Rule(
                        new ExitCounterId(boundaryPort, routeLabel),
                        pipeline.compileExitCounter(boundaryPort, routeLabel),
                        Meters.createCounter(NO_METER)));
    }

    public void removeExitCounter(int boundaryPort, int routeLabel) {
        rules.stage(getLabelKey(EXIT_COUNTER_KEYS, boundaryPort, routeLabel), null);
    }

    public void putStream(DataPlane.StreamRule rule) {
        IntFunction<byte[]> compiler = queueClass -> AccessEntries.compileStream(
                layout.getEndpoint(rule.endpoint()), rule.stream(), rule.header(), queueClass);
        rules.stage(
                STREAM_KEYS | rule.stream(),
                new Rule(new RuleId.StreamId(rule.stream()), compiler.apply(QueueClasses.BULK), null));
        // An Ethernet stream is delivered byte for byte, so it has no mark.
        stageDeliveryQueues(rule.stream(), rule.header().getEtherType() == Pipeline.IPV4 ? compiler : null);
    }

    public void removeStream(int stream) {
        rules.stage(STREAM_KEYS | stream, null);
        stageDeliveryQueues(stream, null);
    }

    /** {@code compiler} returns the entry for a queue class. If it is null, the entries are removed. */
    private void stageDeliveryQueues(int endpointOrStream, @Nullable IntFunction<byte[]> compiler) {
        for (int queueClass : AccessEntries.MARKED_CLASSES) {
            int queueId = Queues.getQueueId(queueClass);
            RuleId id = new RuleId.DeliveryQueueId(endpointOrStream, queueId);
            rules.stage(
                    STREAM_KEYS | (long) queueId << Integer.SIZE | endpointOrStream,
                    compiler == null ? null : new Rule(id, compiler.apply(queueClass), null));
        }
    }

    /** Returns, in the order of their precedence, the matches that a datagram may have if {@code frame} is its first fragment. */
    public List<FlowMatch> listFragmentMatches(int inPort, byte[] frame) {
        int sourceIp = Frames.findSourceIp(frame);
        AccessPort source = layout.findEndpointAt(inPort, sourceIp);
        return source == null
                ? List.of()
                : Frames.decodeFirstFragment(frame, source).stream()
                        .flatMap(plain -> Stream.concat(Stream.of(plain), classifiers.findFlows(plain, sourceIp)))
                        .toList();
    }

    /** Changes nothing. */
    public IngressRules compileIngress(
            FlowMatch match, int queueClass, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        FlowIngress flow = new FlowIngress(match, queueClass, rateKbps, active, standby);
        long key = getIngressKey(match);
        byte[] meter = Meters.createRuleMeter(QueueModel.getFlowLimit(rateKbps));
        if (flow.needsNoTags()) {
            return new IngressRules(
                    key,
                    flow,
                    createIngressRule(match, queueClass, active, meter),
                    standby == null ? null : createIngressRule(match, queueClass, standby, null));
        }
        return new IngressRules(
                key,
                flow,
                createCopyRule(FlowIngress.listActiveCopies(List.of(flow)), meter),
                createStandbyRule(List.of(flow)));
    }

    /** The {@code flows} are the receivers of one stream, and have one active entry. */
    private void stageReceivers(long key, List<FlowIngress> flows) {
        FlowIngress flow = flows.get(0);
        if (flows.size() == 1) {
            stages.removeStages(key);
            stageIngress(compileIngress(flow.match(), flow.queueClass(), flow.rateKbps(), flow.first(), flow.second()));
        } else {
            stageIngress(new IngressRules(key, flow, stages.putStages(key, flows), createStandbyRule(flows)));
        }
    }

    private @Nullable Rule createStandbyRule(List<FlowIngress> flows) {
        List<Copy> copies = FlowIngress.listStandbyCopies(flows);
        return copies.isEmpty() ? null : createCopyRule(copies, null);
    }

    public void putIngress(
            FlowMatch match, int queueClass, long rateKbps, IngressEntry active, @Nullable IngressEntry standby) {
        putIngress(compileIngress(match, queueClass, rateKbps, active, standby));
    }

    public void putIngress(IngressRules ingress) {
        FlowMatch match = ingress.flow.match();
        synFilter.putFlow(match);
        if (match.findStreamHeader() == null) {
            stageIngress(ingress);
        } else {
            stageReceivers(ingress.key, receivers.putFlow(ingress.flow));
        }
        classifiers.putFlow(match);
    }

    /** The active entry is written first, so that a new flow never starts on its standby. */
    private void stageIngress(IngressRules ingress) {
        rules.stage(ingress.key, ingress.active);
        rules.stage(ingress.key | STANDBY_BIT, ingress.standby);
    }

    /** The standby entry is deleted first, so that the flow does not move to it. */
    public void removeIngress(FlowMatch match) {
        long key = getIngressKey(match);
        classifiers.removeFlow(match);
        List<FlowIngress> otherReceivers = receivers.removeFlow(match);
        if (!otherReceivers.isEmpty()) {
            stageReceivers(key, otherReceivers);
            return;
        }
        rules.stage(key | STANDBY_BIT, null);
        rules.stage(key, null);
        synFilter.removeFlow(match);
    }

    public void setPortBlocked(int switchPort, boolean isBlocked) {
        for (int queueId = 0; queueId < Queues.COUNT; queueId++) {
            rules.stage(
                    INTERIOR_PORT_KEYS | (long) queueId << Integer.SIZE | Integer.toUnsignedLong(switchPort),
                    new Rule(
                            new InteriorPortId(switchPort, queueId),
                            Pipeline.compileInteriorPort(switchPort, queueId, isBlocked),
                            null));
        }
    }

    /**
     * Applies the staged changes, and returns what a switch with the previous state needs. A barrier must precede the
     * next changes, which may reuse the meter IDs that these free.
     */
    public ChangeSet commit() {
        ChangeSet changes = new ChangeSet();
        rules.commit((key, oldRule, newRule) -> {
            if (newRule == null) {
                deleteRule(key, requireNonNull(oldRule), changes);
                inlineExits.removeRule(key);
            } else {
                writeRule(key, oldRule, newRule, changes);
                inlineExits.putRule(key, newRule);
            }
        });
        // Deletions are the last phase, so an ID must not be reused within one commit.
        changes.meterDeletions.forEach(deletion -> meterIds.release((int) MeterMods.getMeterId(deletion)));
        return changes;
    }

    /**
     * Gives each rule the meter ID that its entry has in the switch, so that a takeover rewrites nothing. The
     * rejected rules count as missing again.
     */
    public void adoptMeterIds(List<byte[]> actualEntries) {
        Map<ByteString, Long> actualIds = new HashMap<>();
        for (byte[] entry : actualEntries) {
            if (FlowMods.findMeterId(entry) != NO_METER) {
                actualIds.put(Difference.getIdentity(entry), FlowMods.findMeterId(entry));
            }
        }
        meterIds.reset(capacity.getMaxMeterId());
        capacity.clearRejections();
        countedEntriesByMeter.clear();
        int missingIdCount = 0;
        for (Rule rule : rules.getCommitted().values()) {
            if (rule.meter != null) {
                rule.state.meterId =
                        meterIds.claim(actualIds.getOrDefault(Difference.getIdentity(rule.getEntry()), 0L));
                missingIdCount += rule.state.meterId == NO_METER ? 1 : 0;
            }
        }

        // An obsolete entry carries traffic until its deletion, so its meter is reused only if no other ID is free.
        int[] obsoleteIds = actualEntries.stream()
                .mapToInt(entry -> meterIds.claim(FlowMods.findMeterId(entry)))
                .filter(id -> id != NO_METER)
                .toArray();
        int reusedCount = missingIdCount - meterIds.listFreeIds(missingIdCount).length;
        Arrays.stream(obsoleteIds).limit(reusedCount).forEach(meterIds::release);
        forEachByImportance(this::assignMeterId);
        Arrays.stream(obsoleteIds).skip(reusedCount).forEach(meterIds::release);
    }

    /** Compares the committed state with all the entries and meters that a switch reported. */
    public Difference compareWith(List<byte[]> actualEntries, List<byte[]> actualMeters) {
        Difference difference = new Difference(actualEntries, actualMeters);
        pipeline.compileFixedState(entry -> difference.expectEntry(entry, false), difference::expectMeter);
        forEachByImportance((key, rule) -> {
            if (rule.lacksMeterId()) {
                return;
            }
            if (rule.meter != null) {
                difference.expectMeter(rule.createMeterMessage());
            }
            difference.expectEntry(
                    rule.createEntryMessage(),
                    rule.isMetered()
                            && !(rule.id instanceof FragmentSampleId || rule.id instanceof StrayTokenSampleId));
        });
        return difference;
    }

    /** Visits the optional rules last, so that they take no capacity from the flows of a full switch that has restarted. */
    private void forEachByImportance(BiConsumer<Long, Rule> action) {
        for (boolean isOptional : List.of(false, true)) {
            rules.getCommitted().forEach((key, rule) -> {
                if (rule.isOptional() == isOptional) {
                    action.accept(key, rule);
                }
            });
        }
    }

    /** Returns the version of each flow's first path in the active ingress entries among {@code actualEntries}. */
    public static LongSet collectActiveVersions(List<byte[]> actualEntries) {
        LongSet versions = new LongOpenHashSet();
        Map<Long, byte[]> stages = RateStages.indexStages(actualEntries);
        for (byte[] entry : actualEntries) {
            if (IngressMatches.isActiveIngress(entry)) {
                RuleDecoder.addFirstVersions(entry, stages, versions);
            }
        }
        return versions;
    }

    public DataPlane.SwitchRules decodeRules(List<byte[]> actualEntries, List<byte[]> actualMeters) {
        return new RuleDecoder(layout, actualMeters).decodeEntries(actualEntries);
    }

    public boolean hasIngressRules() {
        return ingressRuleCount > 0;
    }

    public boolean hasCounters() {
        return !countedEntriesByMeter.isEmpty();
    }

    /** Returns an action that adds one probe to the route's present exit counter, or null if it has none. */
    public @Nullable Runnable findProbeCounter(int boundaryPort, int routeLabel) {
        Rule exitCounter = rules.findCommitted(getLabelKey(EXIT_COUNTER_KEYS, boundaryPort, routeLabel));
        return exitCounter == null ? null : () -> exitCounter.state.bypassCount++;
    }

    public long getAgeMeterId() {
        return Meters.getAgeMeterId(layout.getBoundaryPorts().size());
    }

    /** Returns the IDs of the meters that count the packets of {@code routeLabels}. */
    public LongList findCounterMeters(IntSet routeLabels) {
        LongList meterIds = new LongArrayList();
        int[] labels = routeLabels.toIntArray();
        for (BoundaryPort port : layout.getBoundaryPorts()) {
            for (int label : labels) {
                if (label >= MIN_LABEL && label <= MAX_LABEL) {
                    addMeterId(getLabelKey(HOP_KEYS, port.getNumber(), label), meterIds);
                    addMeterId(getLabelKey(EXIT_COUNTER_KEYS, port.getNumber(), label), meterIds);
                }
            }
        }
        inlineExits.forEachExit((meterId, exit) -> {
            if (routeLabels.contains(exit.routeLabel()) && meterId != NO_METER && !meterIds.contains(meterId)) {
                meterIds.add(meterId);
            }
        });
        return meterIds;
    }

    /** Returns whether {@link #addInlineExits} needs the counts of the meters that are no counters. */
    public boolean hasInlineExits() {
        return !inlineExits.isEmpty();
    }

    /** Adds the packets of {@link InlineExits} to {@code counters}, which are from the same read as {@code countsByMeterId}. */
    public void addInlineExits(List<HopCounter> counters, Long2LongMap countsByMeterId, long serialNumberLimit) {
        Long2LongOpenHashMap addedCounts = new Long2LongOpenHashMap();
        inlineExits.addReadings(countsByMeterId, serialNumberLimit, (exit, packetCount) -> {
            long key = getLabelKey(EXIT_COUNTER_KEYS, exit.boundaryPort(), exit.routeLabel());
            Rule counter = rules.findCommitted(key);
            if (counter != null) {
                counter.state.bypassCount += packetCount;
                addedCounts.addTo(key, packetCount);
            }
        });
        counters.replaceAll(counter -> new HopCounter(
                counter.boundaryPort(),
                counter.routeLabel(),
                counter.packetCount()
                        + addedCounts.get(
                                getLabelKey(EXIT_COUNTER_KEYS, counter.boundaryPort(), counter.routeLabel()))));
    }

    private void addMeterId(long entryKey, LongList meterIds) {
        Rule rule = rules.findCommitted(entryKey);
        if (rule != null && !capacity.isEntryAbsent(rule)) {
            meterIds.add(rule.state.meterId);
        }
    }

    /** Returns the serial number that the next new rule will get. */
    public long getNextSerialNumber() {
        return nextSerialNumber;
    }

    /**
     * Returns the packets that passed the cursor's meter, if it belongs to a hop or an exit counter. A flow entry's
     * counter would include the packets that the meter dropped.
     *
     * @param serialNumberLimit {@link #getNextSerialNumber} at the request. A later rule may have reused the meter's ID.
     */
    public @Nullable HopCounter findCounter(MeterStatistics statistics, long serialNumberLimit) {
        Rule rule = countedEntriesByMeter.get(statistics.getMeterId());
        if (rule == null
                || capacity.isEntryAbsent(rule)
                || rule.state.serialNumber >= serialNumberLimit
                || !(rule.id instanceof RouteRuleId id)) {
            return null;
        }
        CounterOffset offset = rule.state.counterOffset;
        long uncountedCount = rule.state.bypassCount + (offset == null ? 0 : offset.getPacketCount());
        return new HopCounter(id.boundaryPort(), id.routeLabel(), statistics.getPassedPacketCount() + uncountedCount);
    }

    /** See {@link DataPlane#readRuleCounts}, and {@link #findCounter} for {@code serialNumberLimit}. */
    public List<RuleCount> listRuleCounts(Long2ObjectMap<IngressUsage> totalsByMeterId, long serialNumberLimit) {
        List<RuleCount> counts = new ArrayList<>();
        for (Rule rule : rules.getCommitted().values()) {
            IngressUsage total = rule.meter == null ? null : totalsByMeterId.get(rule.state.meterId);
            boolean isCounted = rule.id instanceof HopId hop
                    ? !hasProbeLimit(hop.boundaryPort(), hop.routeLabel())
                    : rule.id instanceof IngressId || rule.id instanceof ExitCounterId;
            if (total != null
                    && isCounted
                    && rule.state.serialNumber < serialNumberLimit
                    && !capacity.isRejected(rule)) {
                for (RuleId id : rule.listIds()) {
                    counts.add(new RuleCount(id, total.packetCount() - total.droppedCount(), total.droppedCount()));
                }
            }
        }
        int portIndex = 0;
        for (BoundaryPort port : layout.getBoundaryPorts()) {
            IngressUsage probes = totalsByMeterId.get(Meters.getProbeMeterId(portIndex++));
            if (probes != null) {
                counts.add(
                        new RuleCount(new ProbeLimitId(port.getNumber(), DataPlane.NO_LABEL), probes.packetCount(), 0));
            }
        }
        return counts;
    }

    /** The rule is the standby if {@code meter} is null. */
    private Rule createIngressRule(FlowMatch match, int queueClass, IngressEntry path, byte @Nullable [] meter) {
        byte[] entry = pipeline.compileIngress(match, meter != null, queueClass, path);
        return new Rule(new IngressId(match, path.version()), entry, meter);
    }

    private Rule createCopyRule(List<Copy> copies, byte @Nullable [] meter) {
        return new Rule(
                copies.get(0).getId(),
                pipeline.compileCopies(meter != null, copies, RateStages.NO_STAGE),
                meter,
                copies);
    }

    /** An active entry precedes its standby, among the staged and the committed rules alike. */
    private void assignMeterId(long key, Rule rule) {
        if (rule.isMetered() && rule.meter == null) {
            long ownerKey = key & ~(rule.isStandby() ? STANDBY_BIT : STREAM_HOP_BIT);
            rule.state.meterId = requireNonNull(rules.findCommitted(ownerKey)).state.meterId;
        } else if (rule.meter != null && rule.state.meterId == NO_METER) {
            rule.state.meterId = meterIds.allocate();
        }
        if (rule.lacksMeterId()) {
            capacity.rejectWithoutMeterId(rule);
        } else if (rule.id instanceof RouteRuleId && rule.isMetered()) {
            countedEntriesByMeter.put(rule.state.meterId, rule);
        }
    }

    private void writeRule(long key, @Nullable Rule oldRule, Rule rule, ChangeSet changes) {
        boolean hasMeter = oldRule != null && !capacity.isMeterAbsent(oldRule);
        boolean hasEntry = oldRule != null && !capacity.isEntryAbsent(oldRule);
        Rule acceptedRule = oldRule == null || capacity.isRejected(oldRule) ? null : oldRule;
        if (oldRule == null) {
            rule.state.serialNumber = nextSerialNumber++;
            countRule(rule, 1);
        } else {
            rule.state = oldRule.state;
            capacity.removeRejection(oldRule);
        }
        if (acceptedRule != null && !rule.copies.isEmpty()) {
            rule.state.acceptedIds = acceptedRule.listIds();
        }
        assignMeterId(key, rule);
        boolean isLimitChanged = oldRule != null
                && !Arrays.equals(oldRule.meter, rule.meter)
                && rateMeters.changeLimit(key, oldRule, rule, changes);
        if (rule.lacksMeterId()) {
            return;
        }
        if (rule.meter != null && (acceptedRule == null || isLimitChanged)) {
            byte[] meter = rule.createMeterMessage();
            // A receiver that keeps the lower rate must first leave the entry.
            boolean isRaised = hasMeter
                    && acceptedRule != null
                    && acceptedRule.copies.size() > 1
                    && MeterMods.findRate(meter) > MeterMods.findRate(requireNonNull(acceptedRule.meter));
            (isRaised ? changes.meterRaises : changes.meterWrites)
                    .add(hasMeter ? ChangeSet.toModification(meter) : meter);
        }
        if (acceptedRule == null || !Arrays.equals(acceptedRule.getEntry(), rule.getEntry())) {
            byte[] entry = rule.createEntryMessage();
            changes.entryWrites.add(hasEntry ? ChangeSet.toModification(entry) : entry);
        }
    }

    private void countRule(Rule rule, int change) {
        capacity.addDesiredEntries(rule.getEntry(), change);
        capacity.addDesiredMeters(rule.meter == null ? 0 : change);
        ingressRuleCount += rule.id instanceof IngressId ? change : 0;
    }

    private void deleteRule(long key, Rule rule, ChangeSet changes) {
        countRule(rule, -1);
        capacity.removeRejection(rule);
        // No packet reaches a standby while its flow has an active entry, so a switchover needs no barrier.
        boolean isShadowed = rule.isStandby() && rules.findLatest(key & ~STANDBY_BIT) != null;
        (isShadowed ? changes.entryWrites : changes.entryDeletions).add(FlowMods.createDeletion(rule.getEntry()));
        if (rule.meter != null && rule.state.meterId != NO_METER) {
            countedEntriesByMeter.remove(rule.state.meterId);
            changes.meterDeletions.add(MeterMods.createDeletion(rule.state.meterId));
        }
    }

    /**
     * A plain flow's key has, from the top: isSourcePort, 12 bits of source, 32 of IP, 16 of port, the protocol, and the standby
     * bit. That of a further source is a hash, like a tag.
     */
    private long getIngressKey(FlowMatch match) {
        if (match.packets() != null) {
            return CLASSIFIED_INGRESS_KEYS | IngressMatches.computeTag(match) << 1;
        }
        int sourceIndex = layout.getEndpointIndex(match.sourceEndpoint());
        long packetBits = (match.isSourcePort() ? 1L << 62 : 0)
                | Integer.toUnsignedLong(match.destinationIp()) << 18
                | (long) match.port() << 2
                | (match.protocol() == IpProtocol.UDP ? 0 : 2);
        if (sourceIndex < PLAIN_KEY_SOURCE_COUNT) {
            return INGRESS_KEYS | (long) sourceIndex << 50 | packetBits;
        }
        long hash = Hashing.farmHashFingerprint64()
                .newHasher()
                .putInt(sourceIndex)
                .putLong(packetBits)
                .hash()
                .asLong();
        return CLASSIFIED_INGRESS_KEYS | hash >>> (Long.SIZE - IngressMatches.TAG_BIT_COUNT) << 1;
    }

    private static long getLabelKey(long kind, int boundaryPort, int label) {
        if (label < MIN_LABEL || label > MAX_LABEL) {
            throw new IllegalArgumentException("label " + label + " is outside " + MIN_LABEL + " to " + MAX_LABEL);
        }
        return kind | (long) boundaryPort << 20 | label;
    }
}
