package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.SwitchCapacity;
import io.bulkhead.openflow.SwitchCapacity.RejectedRule;
import io.bulkhead.openflow.pipeline.ChangeError.Cause;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.openflow.wire.MeterMods;
import io.bulkhead.openflow.wire.SwitchFeatures;
import io.bulkhead.openflow.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The free entries and meters of one switch, and the rules that it rejected. A declared size is only the first
 * estimate, since tables may share memory and an operator may resize them: a rejection lowers it, and test rules
 * measure it while little is free.
 */
public final class TableCapacity {
    /** A resource is a table's number, or {@link #METERS}. */
    public static final int TABLE_COUNT = 4;

    private static final int METERS = TABLE_COUNT;
    private static final int TEST_RULE_COUNT = 8;

    /** Bounds the memory that a switch can claim with errors. */
    private static final int MAX_ERROR_COUNT = 100_000;

    private static final class Resource {
        int desiredCount;
        int declaredLimit = SwitchFeatures.UNLIMITED;
        int limit = SwitchFeatures.UNLIMITED;
        boolean isTested;
        int installedCountAtTest;
        int acceptedTestRuleCount;

        int getFreeCount() {
            return Math.max(0, Math.min(limit - desiredCount, SwitchCapacity.MAX_COUNT));
        }
    }

    private record ReceivedError(ChangeError error, boolean isModification) {}

    private record Rejection(Rule rule, ChangeError error, boolean isModification) {
        /** Requires {@link ChangeError#isFull}. */
        int getFullResource() {
            return error.concernsMeter() ? METERS : FlowMods.getTable(rule.getEntry());
        }

        /** An entry that the switch has kept still sends its earlier copies, so its rejection concerns only the others. */
        Stream<RejectedRule> streamRules() {
            List<RuleId> keptIds = isModification ? rule.state.acceptedIds : List.of();
            if (rule.copies.isEmpty() || keptIds.containsAll(rule.listIds())) {
                return rule.listIds().stream().map(id -> describe(id, isModification));
            }
            return rule.copies.stream()
                    .filter(copy -> !keptIds.contains(copy.getId()))
                    .map(copy -> describe(copy.getId(), copy.replacesOneOf(keptIds)));
        }

        private RejectedRule describe(RuleId id, boolean hasEarlierVersion) {
            return new RejectedRule(id, error.description(), error.isFull(), hasEarlierVersion);
        }

        boolean isAbsentFrom(int resource) {
            return !isModification
                    && (resource == METERS
                            ? rule.meter != null && error.concernsMeter()
                            : resource == FlowMods.getTable(rule.getEntry()));
        }
    }

    private final StagedRules rules;
    private final MeterIds meterIds;
    private final Resource[] resources = new Resource[METERS + 1];

    // Both by ChangeXids.fromRule.
    private final Long2ObjectMap<ReceivedError> untracedErrors = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Rejection> rejections = new Long2ObjectLinkedOpenHashMap<>();

    TableCapacity(StagedRules rules, MeterIds meterIds) {
        this.rules = rules;
        this.meterIds = meterIds;
        Arrays.setAll(resources, index -> new Resource());
    }

    public void setFeatures(SwitchFeatures features) {
        for (int index = 0; index <= METERS; index++) {
            int declaredLimit = index == METERS ? features.getMaxMeterCount() : features.getMaxEntryCount(index);
            if (declaredLimit != resources[index].declaredLimit) {
                resources[index].declaredLimit = declaredLimit;
                resources[index].limit = declaredLimit;
            }
        }
    }

    /** Returns false if the error concerns the switch as a whole, and not one rule. */
    public boolean recordError(long xid, ChangeError error) {
        for (int index = 0; index <= METERS; index++) {
            if (xid == ChangeXids.fromTestedResource(index)) {
                resources[index].acceptedTestRuleCount = Math.max(0, resources[index].acceptedTestRuleCount - 1);
                return true;
            }
        }
        if (xid == ChangeXids.UNTRACED
                || untracedErrors.size() >= MAX_ERROR_COUNT
                || (error.cause() == Cause.METER_MISMATCH && !hasRejectedMeter())) {
            return false;
        }
        // A rule's first error is the cause of its later ones.
        long additionXid = ChangeXids.toAddition(xid);
        untracedErrors.putIfAbsent(additionXid, new ReceivedError(error, xid != additionXid));
        return true;
    }

    /** Evaluates the errors that preceded a barrier reply. */
    public SwitchCapacity evaluateErrors() {
        for (Resource resource : resources) {
            if (resource.isTested) {
                finishTest(resource);
            }
        }
        if (!untracedErrors.isEmpty()) {
            traceErrors();
        }
        boolean isUnlimited = rejections.isEmpty();
        for (Resource resource : resources) {
            isUnlimited &= resource.getFreeCount() == SwitchCapacity.MAX_COUNT;
        }
        if (isUnlimited) {
            return SwitchCapacity.UNLIMITED;
        }
        return new SwitchCapacity(
                resources[Pipeline.PORT_TABLE].getFreeCount(),
                resources[Pipeline.HOP_TABLE].getFreeCount(),
                resources[Pipeline.LABEL_TABLE].getFreeCount(),
                resources[METERS].getFreeCount(),
                rejections.isEmpty() ? List.of() : listRejectedRules());
    }

    /** Discards the errors and the test that no barrier reply has followed. */
    public void discardErrors() {
        untracedErrors.clear();
        for (Resource resource : resources) {
            resource.isTested = false;
        }
    }

    /**
     * Returns changes that add and delete test rules in each resource that is almost full. The next barrier reply must be
     * the one for these changes.
     */
    public ChangeSet startTest() {
        ChangeSet changes = new ChangeSet();
        for (int index = 0; index <= METERS; index++) {
            Resource resource = resources[index];
            if (resource.getFreeCount() < TEST_RULE_COUNT) {
                resource.isTested = true;
                resource.installedCountAtTest = countInstalled(index);
                resource.acceptedTestRuleCount =
                        index == METERS ? addTestMeters(changes) : addTestEntries(index, changes);
            }
        }
        return changes;
    }

    public boolean hasRejections() {
        return !rejections.isEmpty();
    }

    /** Returns whether {@code change} writes a rule that the switch has rejected. */
    public boolean isRejected(byte[] change) {
        return rejections.containsKey(ChangeXids.toAddition(Wire.getXid(change)));
    }

    /** Returns whether the switch may now accept a rule that it rejected. It may lack the action for priority tags for good. */
    public boolean isRetryUseful() {
        boolean[] hasFreeSlot = new boolean[resources.length];
        for (int index = 0; index <= METERS; index++) {
            hasFreeSlot[index] = countInstalled(index) < resources[index].limit;
        }
        return rejections.values().stream()
                .anyMatch(rejection -> rejection.error.isFull()
                        ? hasFreeSlot[rejection.getFullResource()]
                        : !(rejection.rule.id instanceof RuleId.PriorityTagId));
    }

    int getMaxMeterId() {
        return resources[METERS].declaredLimit;
    }

    void addDesiredEntries(byte[] entry, int count) {
        resources[FlowMods.getTable(entry)].desiredCount += count;
    }

    void addDesiredMeters(int count) {
        resources[METERS].desiredCount += count;
    }

    /** Rejects a rule that is not sent, because the switch has no meter ID for it. */
    void rejectWithoutMeterId(Rule rule) {
        ChangeError error = new ChangeError(Cause.OUT_OF_METERS, "METER_MOD_FAILED/OUT_OF_METERS");
        rejections.put(ChangeXids.fromRule(rule), new Rejection(rule, error, false));
    }

    boolean isRejected(Rule rule) {
        return !rejections.isEmpty() && rejections.containsKey(ChangeXids.fromRule(rule));
    }

    boolean isEntryAbsent(Rule rule) {
        return hasRejections() && isAbsent(rule, FlowMods.getTable(rule.getEntry()));
    }

    boolean isMeterAbsent(Rule rule) {
        return hasRejections() && isAbsent(rule, METERS);
    }

    void removeRejection(Rule rule) {
        rejections.remove(ChangeXids.fromRule(rule));
    }

    void clearRejections() {
        rejections.clear();
    }

    private boolean isAbsent(Rule rule, int resource) {
        Rejection rejection = rejections.get(ChangeXids.fromRule(rule));
        return rejection != null && rejection.isAbsentFrom(resource);
    }

    private boolean hasRejectedMeter() {
        return untracedErrors.values().stream().anyMatch(received -> received.error.concernsMeter())
                || rejections.values().stream().anyMatch(rejection -> rejection.error.concernsMeter());
    }

    private int countInstalled(int resource) {
        int count = resources[resource].desiredCount;
        for (Rejection rejection : rejections.values()) {
            count -= rejection.isAbsentFrom(resource) ? 1 : 0;
        }
        return count;
    }

    /** An error for a rule that has been removed since is ignored. */
    private void traceErrors() {
        boolean[] isFull = new boolean[resources.length];
        for (Rule rule : rules.getCommitted().values()) {
            ReceivedError received = untracedErrors.get(ChangeXids.fromRule(rule));
            if (received != null) {
                Rejection rejection = new Rejection(rule, received.error, received.isModification);
                rejections.putIfAbsent(ChangeXids.fromRule(rule), rejection);
                isFull[rejection.getFullResource()] |= received.error.isFull();
            }
        }
        untracedErrors.clear();
        for (int index = 0; index <= METERS; index++) {
            if (isFull[index]) {
                resources[index].limit = Math.min(resources[index].limit, countInstalled(index));
            }
        }
    }

    private List<RejectedRule> listRejectedRules() {
        return rejections.values().stream().flatMap(Rejection::streamRules).toList();
    }

    private static int addTestEntries(int table, ChangeSet changes) {
        for (int index = 0; index < TEST_RULE_COUNT; index++) {
            byte[] entry = Pipeline.compileTestEntry(table, index);
            Wire.setXid(entry, ChangeXids.fromTestedResource(table));
            changes.entryWrites.add(entry);
            changes.entryDeletions.add(FlowMods.createDeletion(entry));
        }
        return TEST_RULE_COUNT;
    }

    private int addTestMeters(ChangeSet changes) {
        for (int meterId : meterIds.listFreeIds(TEST_RULE_COUNT)) {
            byte[] meter = Meters.createCounter(meterId);
            Wire.setXid(meter, ChangeXids.fromTestedResource(METERS));
            changes.meterWrites.add(meter);
            changes.meterDeletions.add(MeterMods.createDeletion(meterId));
        }
        return changes.meterWrites.size();
    }

    private static void finishTest(Resource resource) {
        resource.isTested = false;
        resource.limit = resource.installedCountAtTest + resource.acceptedTestRuleCount;
        if (resource.acceptedTestRuleCount == TEST_RULE_COUNT) {
            resource.limit =
                    resource.limit <= resource.declaredLimit ? resource.declaredLimit : SwitchFeatures.UNLIMITED;
        }
    }
}
