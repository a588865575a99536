package io.bulkhead.controller.domain.recovery;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.bulkhead.controller.domain.state.DomainContext;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.SwitchGenerations;
import io.bulkhead.model.BoundaryPort;
import io.bulkhead.model.InteriorLink;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.DataPlane.SegmentRule;
import io.bulkhead.routing.InteriorGraph;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows the segments from a hop or ingress entry, to find the leg that it starts. */
final class LegTracer {
    /**
     * @param leg null if the packets are dropped on the way; only the known links if the trace is not final
     * @param isFinal false if the packets reach a switch whose segments and fences are unknown
     */
    record Trace(@Nullable Leg leg, List<Integer> labels, boolean isFinal) {}

    private final Interior interior;
    private final InteriorGraph graph;
    private final LegTable legs;
    private final SwitchGenerations generations;

    /** By switch and port: the leg that consists of that port's interior or boundary link. */
    private final Table<Integer, Integer, Leg> outputs = TreeBasedTable.create();

    /** By switch and label, for the switches that are ahead of the log. */
    private final Int2ObjectMap<Int2ObjectMap<SegmentRule>> readSegments = new Int2ObjectOpenHashMap<>();

    LegTracer(DomainContext context) {
        interior = context.interior;
        graph = interior.graph;
        legs = context.legs;
        generations = context.generations;
        for (InteriorLink link : interior.inventory.getLinksList()) {
            addOutput(graph.createLeg(link.getSwitchA(), new int[] {2 * link.getNumber()}, Leg.NO_EXIT_PORT));
            addOutput(graph.createLeg(link.getSwitchB(), new int[] {2 * link.getNumber() + 1}, Leg.NO_EXIT_PORT));
        }
        for (BoundaryPort port : interior.inventory.getPortsList()) {
            addOutput(graph.createLeg(port.getSwitchNumber(), new int[0], port.getNumber()));
        }
    }

    private void addOutput(Leg output) {
        outputs.put(output.getStartSwitch(), interior.getOutPort(output, 0), output);
    }

    Map<Integer, Leg> getOutputsByPort(int switchNumber) {
        return outputs.row(switchNumber);
    }

    void setSegments(int switchNumber, List<SegmentRule> rules) {
        Int2ObjectMap<SegmentRule> byLabel = new Int2ObjectOpenHashMap<>();
        rules.forEach(rule -> byLabel.put(rule.label(), rule));
        readSegments.put(switchNumber, byLabel);
    }

    boolean areTraceable(int startSwitch, List<LegStart> starts) {
        return starts.stream().allMatch(start -> traceLeg(startSwitch, start).isFinal());
    }

    Trace traceLeg(int startSwitch, LegStart start) {
        IntList links = new IntArrayList();
        List<Integer> labels = new ArrayList<>();
        int label = start.segmentLabel();
        Leg output = outputs.get(startSwitch, start.outPort());
        while (output != null && !output.hasExitPort()) {
            links.add(output.getLink(0));
            int switchNumber = output.getEndSwitch();
            Int2ObjectMap<SegmentRule> segments = readSegments.get(switchNumber);
            if (segments == null && generations.isUnread(switchNumber)) {
                return links.intStream().anyMatch(link -> interior.network.isLinkDown(link >> 1))
                        ? new Trace(null, labels, true)
                        : new Trace(graph.createLeg(startSwitch, links.toIntArray(), Leg.NO_EXIT_PORT), labels, false);
            }
            if (label == DataPlane.NO_LABEL) {
                break;
            }
            SegmentRule segment = segments == null ? legs.findSegmentRule(switchNumber, label) : segments.get(label);
            output = segment == null ? null : outputs.get(switchNumber, segment.outPort());
            if (segment == null || output == null || links.size() > graph.getSwitchCount()) {
                return new Trace(null, labels, true);
            }
            labels.add(label);
            label = segment.nextLabel();
        }
        int exitPort = output == null ? Leg.NO_EXIT_PORT : output.getExitPort();
        return new Trace(
                label == DataPlane.NO_LABEL ? graph.createLeg(startSwitch, links.toIntArray(), exitPort) : null,
                labels,
                true);
    }
}
