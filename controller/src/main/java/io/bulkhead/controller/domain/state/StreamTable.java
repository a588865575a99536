package io.bulkhead.controller.domain.state;

import static io.bulkhead.controller.domain.DomainTable.DOMAIN_TABLE_STREAMS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.bulkhead.controller.domain.StoredStream;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.StreamRule;
import io.bulkhead.openflow.RuleId.StreamId;
import io.bulkhead.replication.StoreContents;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The streams that this domain delivers. Labels replace a frame's header, so each stream has a number, which is its last leg's
 * bottom label, and an entry that restores the header at the endpoint's switch.
 */
public final class StreamTable {
    /** What the last hops and local flows that share an entry have in common. */
    public record Delivery(int endpoint, EthernetHeader header) {}

    /** Neither an endpoint's number nor a stream's, so its frames are dropped. */
    private static final int NO_STREAM = DataPlane.FIRST_STREAM - 1;

    private final DomainContext context;
    private final int numberCount;
    private final Map<Delivery, StreamRule> rules = new HashMap<>();

    /** By {@link #getKey}. */
    private final Map<Long, Delivery> deliveries = new HashMap<>();

    private final Map<Delivery, Integer> userCounts = new HashMap<>();

    /** Has a switch's number once for each of its entries. */
    private final Multiset<Integer> entrySwitches = HashMultiset.create();

    /** Those that have a user, and whose switch has no free number. */
    private final Set<Delivery> waitingDeliveries = new LinkedHashSet<>();

    /** An entry outlasts its last user by the drain time. */
    private final Map<Delivery, Long> unusedSinceNs = new LinkedHashMap<>();

    /** @param numberCount the limit of each switch's streams */
    public StreamTable(DomainContext context, int numberCount) {
        this.context = context;
        this.numberCount = numberCount;
    }

    private static long getKey(int switchNumber, int stream) {
        return (long) switchNumber << Integer.SIZE | stream;
    }

    private long getKey(StreamRule rule) {
        return getKey(getSwitch(rule.endpoint()), rule.stream());
    }

    private int getSwitch(int endpoint) {
        return context.interior.getEndpoint(endpoint).getSwitchNumber();
    }

    /** Precedes the restore of the hops and flows. */
    public void restore(StoreContents store) {
        for (StoredStream stored : StoreTables.readTable(store, DOMAIN_TABLE_STREAMS, StoredStream.parser())) {
            if (context.interior.graph.findEndpointSwitch(stored.getEndpoint()) == stored.getSwitchNumber()) {
                putRule(new StreamRule(stored.getStream(), stored.getEndpoint(), stored.getHeader()));
            } else {
                long key = getKey(stored.getSwitchNumber(), stored.getStream());
                context.generations.deferWrite(StoreTables.createWrite(DOMAIN_TABLE_STREAMS, key, null));
            }
        }
    }

    /** A new entry is confirmed before any later move. Null stands for no stream, here and below. */
    public void acquire(@Nullable Delivery delivery) {
        if (delivery != null) {
            userCounts.merge(delivery, 1, Integer::sum);
            if (!rules.containsKey(delivery) && tryAddRule(delivery)) {
                context.pipeline.addEarlyChange(() -> {});
            }
            unusedSinceNs.remove(delivery);
        }
    }

    public void release(@Nullable Delivery delivery) {
        if (delivery != null && userCounts.merge(delivery, -1, Integer::sum) == 0) {
            userCounts.remove(delivery);
            if (!waitingDeliveries.remove(delivery)) {
                unusedSinceNs.put(delivery, context.environment.getTimeNs());
            }
        }
    }

    /** Returns {@code start} with the number of an acquired {@code delivery} in place of its endpoint's. */
    public LegStart redirectLeg(LegStart start, @Nullable Delivery delivery) {
        if (delivery == null || start.routeLabel() != DataPlane.NO_LABEL) {
            return start;
        }
        StreamRule rule = rules.get(delivery);
        return new LegStart(
                DataPlane.NO_LABEL, rule == null ? NO_STREAM : rule.stream(), start.segmentLabel(), start.outPort());
    }

    public @Nullable Delivery findDelivery(int switchNumber, int stream) {
        return deliveries.get(getKey(switchNumber, stream));
    }

    /** Returns whether a further user of {@code delivery} needs no new entry. */
    public boolean hasEntry(Delivery delivery) {
        return rules.containsKey(delivery) && !isRejected(delivery);
    }

    /** Returns whether {@code delivery} has a number, or its switch a free one. */
    public boolean canDeliver(Delivery delivery) {
        return rules.containsKey(delivery) || entrySwitches.count(getSwitch(delivery.endpoint)) < numberCount;
    }

    /** Returns whether the endpoint's switch lacks the entry. No probe would show that. */
    public boolean isRejected(@Nullable Delivery delivery) {
        StreamRule rule = delivery == null ? null : rules.get(delivery);
        return rule == null
                ? waitingDeliveries.contains(delivery)
                : context.switchResources.getCapacity(getSwitch(rule.endpoint())).rejectedRules().stream()
                        .anyMatch(rejected -> rejected.id().equals(new StreamId(rule.stream())));
    }

    /** Takes a switch's entries in place of the logged ones, and returns whether a stream has got another number. */
    public boolean adoptRules(List<StreamRule> actualRules) {
        boolean isRenumbered = false;
        for (StreamRule actual : actualRules) {
            StreamRule logged = rules.get(new Delivery(actual.endpoint(), actual.header()));
            if (!actual.equals(logged)) {
                if (logged != null) {
                    removeRule(logged);
                }
                Delivery displaced = deliveries.get(getKey(actual));
                addRule(actual);
                if (displaced != null) {
                    rules.remove(displaced);
                    tryAddRule(displaced);
                }
                isRenumbered |= logged != null || displaced != null;
            }
        }
        return isRenumbered;
    }

    /** The rules of a switch that is still to be adopted may use any entry. */
    public void removeDrainedRules(long nowNs) {
        if (!unusedSinceNs.isEmpty() && !context.generations.isAnyAhead()) {
            unusedSinceNs.entrySet().removeIf(unused -> {
                boolean isDrained = nowNs - unused.getValue() >= context.settings.legDrainNs();
                if (isDrained) {
                    removeRule(Objects.requireNonNull(rules.get(unused.getKey())));
                    context.pipeline.addEarlyChange(() -> {});
                }
                return isDrained;
            });
            waitingDeliveries.stream().filter(this::canDeliver).toList().forEach(this::tryAddRule);
        }
    }

    private boolean tryAddRule(Delivery delivery) {
        boolean canDeliver = canDeliver(delivery);
        if (canDeliver) {
            addRule(createRule(delivery));
        } else if (unusedSinceNs.remove(delivery) == null) {
            waitingDeliveries.add(delivery);
        }
        return canDeliver;
    }

    /** Starts from a hash, so that late packets, and those of an unread switch, hardly meet another stream's entry. */
    private StreamRule createRule(Delivery delivery) {
        int index = Hashing.murmur3_32_fixed(delivery.endpoint)
                        .hashBytes(delivery.header.toByteArray())
                        .asInt()
                >>> 2;
        while (findDelivery(getSwitch(delivery.endpoint), toStream(index)) != null) {
            index++;
        }
        return new StreamRule(toStream(index), delivery.endpoint, delivery.header);
    }

    private int toStream(int index) {
        return DataPlane.FIRST_STREAM + index % numberCount;
    }

    private void addRule(StreamRule rule) {
        putRule(rule);
        StoredStream stored = StoredStream.newBuilder()
                .setSwitchNumber(getSwitch(rule.endpoint()))
                .setStream(rule.stream())
                .setEndpoint(rule.endpoint())
                .setHeader(rule.header())
                .build();
        context.pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_STREAMS, getKey(rule), stored));
    }

    private void putRule(StreamRule rule) {
        Delivery delivery = new Delivery(rule.endpoint(), rule.header());
        rules.put(delivery, rule);
        waitingDeliveries.remove(delivery);
        if (deliveries.put(getKey(rule), delivery) == null) {
            entrySwitches.add(getSwitch(rule.endpoint()));
        }
        if (!userCounts.containsKey(delivery)) {
            unusedSinceNs.put(delivery, context.environment.getTimeNs());
        }
        context.dataPlane.putStream(rule);
    }

    private void removeRule(StreamRule rule) {
        rules.remove(deliveries.remove(getKey(rule)));
        entrySwitches.remove(getSwitch(rule.endpoint()));
        context.dataPlane.removeStream(rule);
        context.pipeline.addWrite(StoreTables.createWrite(DOMAIN_TABLE_STREAMS, getKey(rule), null));
    }
}
