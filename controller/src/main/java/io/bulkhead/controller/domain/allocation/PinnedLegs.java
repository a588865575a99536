package io.bulkhead.controller.domain.allocation;

import com.google.common.primitives.Ints;
import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.controller.domain.StoredPinnedLeg;
import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.StoreTables;
import io.bulkhead.controller.domain.state.UpdatePipeline;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The links of the legs that pinned flows were given. They outlast a failure, so that such a flow can return to them. */
public final class PinnedLegs {
    /** A transit domain does not learn of a flow's end, so the legs that were asked for least recently are dropped. */
    private static final int MAX_LEG_COUNT = 1 << 15;

    private final Interior interior;
    private final UpdatePipeline pipeline;
    private final Long2ObjectLinkedOpenHashMap<int[]> linksByLegId = new Long2ObjectLinkedOpenHashMap<>();

    PinnedLegs(Interior interior, UpdatePipeline pipeline) {
        this.interior = interior;
        this.pipeline = pipeline;
    }

    public void restore(StoreContents store) {
        for (StoredPinnedLeg leg :
                StoreTables.readTable(store, DomainTable.DOMAIN_TABLE_PINNED_LEGS, StoredPinnedLeg.parser())) {
            linksByLegId.put(leg.getId(), Ints.toArray(leg.getLinksList()));
        }
    }

    /** Also covers the paths that were restored from an earlier release, or adopted from a switch. */
    public void addPaths(IngressFlow flow) {
        if (flow.getSpec().getPinned()) {
            flow.paths.forEach(path -> addLeg(path.getLeg()));
        }
    }

    public void addLeg(Leg leg) {
        if (linksByLegId.putAndMoveToLast(leg.getId(), leg.getLinks()) == null) {
            addWrite(
                    leg.getId(),
                    StoredPinnedLeg.newBuilder()
                            .setId(leg.getId())
                            .addAllLinks(Ints.asList(leg.getLinks()))
                            .build());
        }
        if (linksByLegId.size() > MAX_LEG_COUNT) {
            addWrite(linksByLegId.firstLongKey(), null);
            linksByLegId.removeFirst();
        }
    }

    private void addWrite(long legId, @Nullable StoredPinnedLeg leg) {
        pipeline.addWrite(StoreTables.createWrite(DomainTable.DOMAIN_TABLE_PINNED_LEGS, legId, leg));
    }

    /** Runs {@code search} over the links of {@code legIds} alone, unless it knows none of them. */
    <T> T searchLegs(List<Long> legIds, Supplier<T> search) {
        BitSet directedLinks = null;
        for (long legId : legIds) {
            int[] links = linksByLegId.getAndMoveToLast(legId);
            if (links != null) {
                directedLinks = directedLinks == null ? new BitSet() : directedLinks;
                Arrays.stream(links).forEach(directedLinks::set);
            }
        }
        return directedLinks == null ? search.get() : interior.router.searchWithin(directedLinks, search);
    }
}
