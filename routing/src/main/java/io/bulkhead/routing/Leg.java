package io.bulkhead.routing;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An explicit path inside one domain. Immutable; created by {@link InteriorGraph#createLeg}. */
public final class Leg {
    /** The exit port of a leg that ends at an endpoint's switch. */
    public static final int NO_EXIT_PORT = -1;

    private final long id;
    private final int startSwitch;
    private final int endSwitch;
    private final int exitPort;
    private final int latencyUs;

    /** Directed interior links. */
    final int[] links;

    Leg(long id, int startSwitch, int endSwitch, int[] links, int exitPort, int latencyUs) {
        this.id = id;
        this.startSwitch = startSwitch;
        this.endSwitch = endSwitch;
        this.links = links;
        this.exitPort = exitPort;
        this.latencyUs = latencyUs;
    }

    /** Returns a keyed hash of the start switch, the links and the exit port. Never 0. */
    public long getId() {
        return id;
    }

    public int getStartSwitch() {
        return startSwitch;
    }

    public int getEndSwitch() {
        return endSwitch;
    }

    public int getLinkCount() {
        return links.length;
    }

    /** Returns the directed interior link at {@code index}. */
    public int getLink(int index) {
        return links[index];
    }

    /** Returns a copy of the directed interior links. */
    public int[] getLinks() {
        return links.clone();
    }

    public boolean hasLink(int directedLink) {
        return Ints.contains(links, directedLink);
    }

    public boolean hasExitPort() {
        return exitPort != NO_EXIT_PORT;
    }

    /** Returns the boundary port on the end switch by which the leg leaves, or {@link #NO_EXIT_PORT}. */
    public int getExitPort() {
        return exitPort;
    }

    /** Returns the latency of the interior links. */
    public int getLatencyUs() {
        return latencyUs;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Leg leg
                && startSwitch == leg.startSwitch
                && exitPort == leg.exitPort
                && Arrays.equals(links, leg.links);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * startSwitch + exitPort) + Arrays.hashCode(links);
    }

    @Override
    public String toString() {
        return "Leg[startSwitch=" + startSwitch + ", links=" + Arrays.toString(links) + ", exitPort=" + exitPort + "]";
    }
}
