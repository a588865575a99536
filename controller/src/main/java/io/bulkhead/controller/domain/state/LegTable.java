package io.bulkhead.controller.domain.state;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_LEGS;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;

import com.google.common.collect.Lists;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.domain.StoredLeg;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The legs that have segment entries on the switches. Legs with the same suffix share its entries.
 *
 * <p>A new segment goes to its switch before it is logged: no packet carries its label until a hop or an ingress
 * entry does, and those are logged together with their leg.
 */
public final class LegTable {

    /** A reference-counted leg. */
    public static final class InstalledLeg {
        public final Leg leg;

        /** The entry at index {@code i} is on the leg's switch {@code i + 1}. */
        private Segment[] segments;

        /** As of the latest {@link LegTable#markBrokenLegs}. */
        public boolean isBroken;

        private int referenceCount;
        private boolean isLogged;

        /** The batch that logs it; 0 if it was restored. */
        public long loggedBatch;

        private long drainedAtNs;

        private InstalledLeg(Leg leg, Segment[] segments) {
            this.leg = leg;
            this.segments = segments;
        }
    }

    private static final class Segment {
        /** Has the next label in its low half. */
        final long key;

        final int switchNumber;
        final int label;
        final int outPort;
        boolean isRejected;
        int referenceCount;

        Segment(long key, int switchNumber, int label, int outPort) {
            this.outPort = outPort;
            this.key = key;
            this.switchNumber = switchNumber;
            this.label = label;
        }
    }

    private final Interior interior;
    private final UpdatePipeline pipeline;
    private final DataPlane dataPlane;
    private final Environment environment;
    private final ToIntFunction<Leg> excessLatencyUs;
    private final IdPool[] labelPools;
    private final Long2ObjectMap<InstalledLeg> legs = new Long2ObjectOpenHashMap<>();

    /** By key: the segments that new legs share. An adoption can leave others with the same key. */
    private final Long2ObjectMap<Segment> segments = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectMap<Segment> segmentsByLabel = new Long2ObjectOpenHashMap<>();

    /** They stay until all switches are adopted, since the entries of any switch may use them. */
    private final List<Segment> adoptedSegments = new ArrayList<>();

    private final IntSet rejectingSwitches = new IntOpenHashSet();
    private final List<Segment> newSegments = new ArrayList<>();

    /** Unreferenced legs, the oldest first. */
    private final Long2ObjectLinkedOpenHashMap<InstalledLeg> drainingLegs = new Long2ObjectLinkedOpenHashMap<>();

    private Consumer<Leg> installListener = leg -> {};

    /** {@code excessLatencyUs} returns how far the measured latency of a leg is above the inventory's. */
    LegTable(
            Interior interior,
            UpdatePipeline pipeline,
            DataPlane dataPlane,
            Environment environment,
            ToIntFunction<Leg> excessLatencyUs) {
        this.excessLatencyUs = excessLatencyUs;
        this.interior = interior;
        this.pipeline = pipeline;
        this.dataPlane = dataPlane;
        this.environment = environment;
        labelPools = IdPool.createPools(interior.graph.getSwitchCount());
    }

    public void restore(StoreContents store) {
        for (StoredLeg stored : StoreTables.readTable(store, DOMAIN_TABLE_LEGS, StoredLeg.parser())) {
            int[] links = new IntArrayList(stored.getLinksList()).toIntArray();
            Leg leg = interior.graph.createLeg(stored.getStartSwitch(), links, stored.getExitPort());
            InstalledLeg installed = install(leg, stored.getLabelsList());
            installed.isLogged = true;
            // Its first switch may have missed the change that made the leg unused.
            installed.referenceCount = 1;
            interior.network.runWhenSettled(leg.getStartSwitch(), false, () -> release(installed));
        }
    }

    public @Nullable Leg findLeg(long id) {
        InstalledLeg installed = legs.get(id);
        return installed == null ? null : installed.leg;
    }

    /** Returns a leg that a stored record names. */
    public Leg getRestoredLeg(long id) {
        return Objects.requireNonNull(findLeg(id), () -> "the store has no leg with ID " + id);
    }

    /** Adds a reference to {@code leg}, and puts its segments if it had none. */
    public InstalledLeg acquire(Leg leg) {
        InstalledLeg installed = legs.get(leg.getId());
        if (installed == null) {
            installed = install(leg, null);
        } else if (installed.referenceCount == 0) {
            drainingLegs.remove(leg.getId());
        }
        installed.referenceCount++;
        return installed;
    }

    /** Acquires the segments with {@code labels}, or any that fit if that is null. */
    private Segment[] acquireSegments(Leg leg, @Nullable List<Integer> labels) {
        Segment[] chain = new Segment[countSegments(leg)];
        int nextLabel = NO_LABEL;
        for (int index = chain.length; index >= 1; index--) {
            long key = getSegmentKey(leg, index, nextLabel);
            int switchNumber = interior.getSwitch(leg, index);
            Segment segment = labels == null ? segments.get(key) : findSegment(switchNumber, labels.get(index - 1));
            if (segment == null) {
                IdPool pool = labelPools[switchNumber];
                int label = labels == null ? pool.allocate() : pool.restore(labels.get(index - 1));
                segment = addSegment(new Segment(key, switchNumber, label, interior.getOutPort(leg, index)));
                if (labels == null) {
                    scheduleSegment(segment);
                } else {
                    putSegment(segment);
                }
            }
            segment.referenceCount++;
            chain[index - 1] = segment;
            nextLabel = segment.label;
        }
        return chain;
    }

    private Segment addSegment(Segment segment) {
        segments.put(segment.key, segment);
        segmentsByLabel.put(getLabelKey(segment.switchNumber, segment.label), segment);
        return segment;
    }

    private @Nullable Segment findSegment(int switchNumber, int label) {
        return segmentsByLabel.get(getLabelKey(switchNumber, label));
    }

    private static long getLabelKey(int switchNumber, int label) {
        return (long) switchNumber << Integer.SIZE | label;
    }

    /** Returns false if an adopted segment has taken its label. */
    private boolean ownsLabel(Segment segment) {
        return segment.equals(findSegment(segment.switchNumber, segment.label));
    }

    /**
     * Forgets the segments that a switch which is ahead of the log lacks. If it has restarted, other switches may still send
     * their labels with a later meaning. {@link #relabelLegs} must follow.
     */
    public void discardAbsentSegments(int switchNumber, Set<Integer> presentLabels) {
        for (Segment segment : List.copyOf(segmentsByLabel.values())) {
            if (segment.switchNumber == switchNumber && !presentLabels.contains(segment.label)) {
                removeSegment(segment);
                dataPlane.removeSegment(switchNumber, segment.label);
            }
        }
        // A relabelled leg is programmed in no order, so its labels must have no unlogged meaning on any switch.
        Arrays.stream(labelPools).forEach(pool -> pool.skipLostIds(environment.getRandom()));
    }

    /**
     * Keeps a segment that a switch has. {@link #relabelLegs} must follow.
     *
     * @param output the leg that consists of the segment's link or exit port
     * @param overridesLog it replaces another segment that has its label
     */
    public void adoptSegment(DataPlane.SegmentRule rule, Leg output, boolean overridesLog) {
        int switchNumber = output.getStartSwitch();
        long key = getSegmentKey(output, 0, rule.nextLabel());
        Segment segment = findSegment(switchNumber, rule.label());
        if (segment != null && segment.key != key && overridesLog) {
            segments.remove(segment.key, segment);
            segment = null;
        }
        if (segment == null) {
            segment = addSegment(
                    new Segment(key, switchNumber, labelPools[switchNumber].restore(rule.label()), rule.outPort()));
            putSegment(segment);
        }
        segment.referenceCount++;
        adoptedSegments.add(segment);
    }

    /** Gives new segments to the legs that lost one to {@link #adoptSegment}, and returns whether there were any. */
    public boolean relabelLegs() {
        boolean isChanged = false;
        for (InstalledLeg installed : legs.values()) {
            if (!Arrays.stream(installed.segments).allMatch(this::ownsLabel)) {
                replaceSegments(installed, null);
                isChanged = true;
            }
        }
        return isChanged;
    }

    /** Makes {@code leg} use the segments with {@code labels}. The caller puts all entries that start it. */
    public void adoptLeg(Leg leg, List<Integer> labels) {
        InstalledLeg installed = legs.get(leg.getId());
        if (installed == null) {
            install(leg, labels);
            release(acquire(leg));
        } else if (!listLabels(installed).equals(labels)) {
            replaceSegments(installed, labels);
        }
    }

    private static List<Integer> listLabels(InstalledLeg installed) {
        return Lists.transform(Arrays.asList(installed.segments), segment -> segment.label);
    }

    private void replaceSegments(InstalledLeg installed, @Nullable List<Integer> labels) {
        Segment[] previous = installed.segments;
        installed.segments = acquireSegments(installed.leg, labels);
        Arrays.stream(previous).forEach(this::releaseSegment);
        if (installed.isLogged) {
            installed.isLogged = false;
            logLeg(installed);
        }
    }

    public void releaseAdoptedSegments() {
        if (!adoptedSegments.isEmpty()) {
            adoptedSegments.forEach(this::releaseSegment);
            adoptedSegments.clear();
        }
    }

    public DataPlane.@Nullable SegmentRule findSegmentRule(int switchNumber, int label) {
        Segment segment = findSegment(switchNumber, label);
        return segment == null ? null : new DataPlane.SegmentRule(label, (int) segment.key, segment.outPort);
    }

    private InstalledLeg install(Leg leg, @Nullable List<Integer> labels) {
        InstalledLeg installed = new InstalledLeg(leg, acquireSegments(leg, labels));
        legs.put(leg.getId(), installed);
        installListener.accept(leg);
        return installed;
    }

    private static int countSegments(Leg leg) {
        int outPortCount = leg.getLinkCount() + (leg.hasExitPort() ? 1 : 0);
        return Math.max(0, outPortCount - 1);
    }

    /** A directed link or an exit port determines both the switch and its output port. */
    private static long getSegmentKey(Leg leg, int index, int nextLabel) {
        int output = index < leg.getLinkCount() ? leg.getLink(index) : ~leg.getExitPort();
        return (long) output << Integer.SIZE | nextLabel;
    }

    /** Returns how many of the leg's switches, from index 1 on, lack its segment. The rest have it for other legs. */
    public int countNewSegments(Leg leg) {
        int nextLabel = NO_LABEL;
        for (int index = countSegments(leg); index >= 1; index--) {
            Segment segment = segments.get(getSegmentKey(leg, index, nextLabel));
            if (segment == null || segment.isRejected) {
                return index;
            }
            nextLabel = segment.label;
        }
        return 0;
    }

    /** Sets which segments a switch lacks, and marks their legs as broken. */
    public void setRejectedSegments(int switchNumber, IntSet labels) {
        boolean wasAnyRejected =
                labels.isEmpty() ? rejectingSwitches.remove(switchNumber) : !rejectingSwitches.add(switchNumber);
        if (labels.isEmpty() && !wasAnyRejected) {
            return;
        }
        for (Segment segment : segmentsByLabel.values()) {
            if (segment.switchNumber == switchNumber) {
                segment.isRejected = labels.contains(segment.label);
            }
        }
        markBrokenLegs();
    }

    /** A segment waits for a batch, or it would burden the flush of the next switchover. */
    private void scheduleSegment(Segment segment) {
        if (newSegments.isEmpty()) {
            pipeline.addEarlyChange(() -> {
                newSegments.forEach(this::putSegment);
                newSegments.clear();
            });
        }
        newSegments.add(segment);
    }

    private void putSegment(Segment segment) {
        if (ownsLabel(segment)) {
            dataPlane.putSegment(segment.switchNumber, segment.label, (int) segment.key, segment.outPort);
        }
    }

    /** Logs the leg's labels in the open batch, unless they are logged already. */
    public void logLeg(InstalledLeg installed) {
        if (installed.isLogged) {
            return;
        }
        installed.isLogged = true;
        installed.loggedBatch = pipeline.getBatchCount() + 1;
        Leg leg = installed.leg;
        StoredLeg.Builder stored =
                StoredLeg.newBuilder().setStartSwitch(leg.getStartSwitch()).setExitPort(leg.getExitPort());
        for (int index = 0; index < leg.getLinkCount(); index++) {
            stored.addLinks(leg.getLink(index));
        }
        stored.addAllLabels(listLabels(installed));
        pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_LEGS, leg.getId(), stored.build()));
    }

    /** Returns how a packet enters the leg; {@code endpoint} counts only if the leg has no exit port. */
    public LegStart createStart(InstalledLeg installed, int routeLabel, int endpoint) {
        Leg leg = installed.leg;
        int segmentLabel = installed.segments.length == 0 ? NO_LABEL : installed.segments[0].label;
        if (leg.hasExitPort()) {
            return new LegStart(routeLabel, 0, segmentLabel, interior.getOutPort(leg, 0));
        }
        int outPort = leg.getLinkCount() == 0 ? interior.getAccessSwitchPort(endpoint) : interior.getOutPort(leg, 0);
        return new LegStart(NO_LABEL, endpoint, segmentLabel, outPort);
    }

    /** Checks each leg once, however many paths and hops use it. */
    public void markBrokenLegs() {

        for (InstalledLeg installed : legs.values()) {
            installed.isBroken = interior.isBroken(installed.leg) || hasRejectedSegment(installed);
        }
    }

    public boolean hasRejectedSegment(InstalledLeg installed) {
        return !rejectingSwitches.isEmpty()
                && Arrays.stream(installed.segments).anyMatch(segment -> segment.isRejected);
    }

    /** Drops a reference. The caller has made sure that the entry which held it sends no more packets. */
    public void release(InstalledLeg installed) {
        if (--installed.referenceCount == 0) {
            installed.drainedAtNs = environment.getTimeNs()
                    + environment.getDomainSettings().legDrainNs()
                    + installed.leg.getLatencyUs() * 1000L
                    + excessLatencyUs.applyAsInt(installed.leg) * 1000L;
            drainingLegs.put(installed.leg.getId(), installed);
        }
    }

    public void removeDrainedLegs(long nowNs) {
        while (!drainingLegs.isEmpty()) {
            InstalledLeg oldest = Objects.requireNonNull(drainingLegs.get(drainingLegs.firstLongKey()));
            if (nowNs - oldest.drainedAtNs < 0) {
                return;
            }
            drainingLegs.removeFirst();
            legs.remove(oldest.leg.getId());
            if (oldest.isLogged) {
                pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_LEGS, oldest.leg.getId(), null));
            }
            for (Segment segment : oldest.segments) {
                releaseSegment(segment);
            }
        }
    }

    private void releaseSegment(Segment segment) {
        if (--segment.referenceCount == 0 && ownsLabel(segment)) {
            removeSegment(segment);
        }
    }

    private void removeSegment(Segment segment) {
        int switchNumber = segment.switchNumber;
        segments.remove(segment.key, segment);
        segmentsByLabel.remove(getLabelKey(switchNumber, segment.label));
        pipeline.addSwitchChange(
                () -> runUnlessAdopted(segment, () -> dataPlane.removeSegment(switchNumber, segment.label)));
        pipeline.onSettled(
                switchNumber, () -> runUnlessAdopted(segment, () -> labelPools[switchNumber].release(segment.label)));
    }

    private void runUnlessAdopted(Segment removed, Runnable action) {
        if (findSegment(removed.switchNumber, removed.label) == null) {
            action.run();
        }
    }

    public Stream<Leg> streamLegs() {
        return legs.values().stream().map(installed -> installed.leg);
    }

    public int getLegCount() {
        return legs.size();
    }

    public int getSegmentCount() {
        return segmentsByLabel.size();
    }

    public int countLabels() {
        return Arrays.stream(labelPools).mapToInt(IdPool::getUsedCount).sum();
    }

    public void setInstallListener(Consumer<Leg> listener) {
        installListener = listener;
    }
}
