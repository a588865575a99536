package io.bulkhead.routing;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Collects the shared SRLGs of one path. One is <em>uncontracted</em> if no boundary link of the path has it, and neither does the
 * contract of any domain that named it for a leg.
 */
public final class PathSrlgs {
    private int[] all = IntSets.EMPTY;
    private int[] contracted = IntSets.EMPTY;

    public void addBoundarySrlgs(int[] srlgs) {
        all = IntSets.union(all, srlgs);
        contracted = IntSets.union(contracted, srlgs);
    }

    /** Adds those of {@code srlgs} that {@code topology} has. A region lists the {@code uncontracted} ones of its own children. */
    public void addLeg(BoundaryTopology topology, int domain, List<Integer> srlgs, List<Integer> uncontracted) {
        if (!srlgs.isEmpty()) {
            addSrlgs(
                    srlgs.stream().filter(topology::hasSrlg).toList(),
                    uncontracted,
                    topology.getContract(domain)::permitsSrlg);
        }
    }

    /** Adds the result of an earlier collection. */
    public void addPath(List<Integer> srlgs, List<Integer> uncontracted) {
        addSrlgs(srlgs, uncontracted, srlg -> true);
    }

    private void addSrlgs(List<Integer> srlgs, List<Integer> uncontracted, IntPredicate isPermitted) {
        Set<Integer> excluded = uncontracted.isEmpty() ? Set.of() : new IntOpenHashSet(uncontracted);
        for (int srlg : srlgs) {
            all = IntSets.add(all, srlg);
            if (isPermitted.test(srlg) && !excluded.contains(srlg)) {
                contracted = IntSets.add(contracted, srlg);
            }
        }
    }

    public List<Integer> listAll() {
        return Ints.asList(all);
    }

    public List<Integer> listUncontracted() {
        return all.length == contracted.length
                ? List.of()
                : Arrays.stream(all)
                        .filter(srlg -> !Ints.contains(contracted, srlg))
                        .boxed()
                        .toList();
    }
}
