package io.bulkhead.allocation;

import io.bulkhead.routing.Latency;
import java.util.Arrays;
import java.util.List;

/**
 * Lower bounds on one path's legs in one child. Immutable. A terminal is a port index, or the port count: as an entry that is
 * the flow's source, and as an exit its destination. An array of latencies has one value for each terminal.
 */
final class LegBounds {
    /** No leg at all. */
    static final LegBounds IMPASSABLE = new LegBounds(List.of());

    /**
     * The latencies of the legs that start at {@code origin}, or end there if {@code isInbound}.
     *
     * @param isExact they are distances, so the triangle inequality also bounds the legs between any two ports
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Row(int origin, boolean isInbound, int[] latenciesUs, boolean isExact) {
        int getBoundUs(int entry, int exit) {
            int near = isInbound ? exit : entry;
            int far = isInbound ? entry : exit;
            if (near == origin) {
                return latenciesUs[far];
            }
            return isExact && Math.max(near, far) < latenciesUs.length - 1
                    ? Latency.inferBoundUs(latenciesUs[near], latenciesUs[far])
                    : 0;
        }

        void raiseLegs(int terminal, boolean areLegsInbound, int[] legsUs) {
            int portCount = latenciesUs.length - 1;
            if (areLegsInbound != isInbound) {
                legsUs[origin] = Math.max(legsUs[origin], latenciesUs[terminal]);
            } else if (terminal == origin) {
                for (int index = 0; index <= portCount; index++) {
                    legsUs[index] = Math.max(legsUs[index], latenciesUs[index]);
                }
                return;
            }
            if (!isExact || terminal >= portCount) {
                return;
            }
            int terminalUs = latenciesUs[terminal];
            if (areLegsInbound != isInbound) {
                for (int port = 0; port < portCount; port++) {
                    legsUs[port] = Math.max(legsUs[port], Latency.inferBoundUs(latenciesUs[port], terminalUs));
                }
            } else if (terminalUs != Latency.UNREACHABLE) {
                for (int port = 0; port < portCount; port++) {
                    legsUs[port] = Math.max(legsUs[port], Latency.inferBoundUs(terminalUs, latenciesUs[port]));
                }
            }
        }

        Row omitLatencies() {
            int[] cutUs = new int[latenciesUs.length];
            Arrays.setAll(cutUs, index -> latenciesUs[index] == Latency.UNREACHABLE ? Latency.UNREACHABLE : 0);
            return new Row(origin, isInbound, cutUs, isExact);
        }
    }

    private final Row[] rows;

    LegBounds(List<Row> rows) {
        this.rows = rows.toArray(Row[]::new);
    }

    LegBounds(Row row) {
        rows = new Row[] {row};
    }

    static LegBounds excludeLeg(int portCount, int entry, int exit) {
        int[] latenciesUs = new int[portCount + 1];
        latenciesUs[exit] = Latency.UNREACHABLE;
        return new LegBounds(new Row(entry, false, latenciesUs, false));
    }

    /** Returns whether a leg of {@code path} in {@code domain} is below its bound. */
    boolean raisesPath(int domain, AbstractPath path) {
        for (int leg = 0; leg < path.getLegCount(); leg++) {
            if (path.getDomain(leg) == domain
                    && getBoundUs(path.getEntryIndex(leg), path.getExitIndex(leg)) > path.legLatenciesUs[leg]) {
                return true;
            }
        }
        return false;
    }

    private int getBoundUs(int entry, int exit) {
        int boundUs = isImpassable() ? Latency.UNREACHABLE : 0;
        for (Row row : rows) {
            boundUs = Math.max(boundUs, row.getBoundUs(entry, exit));
        }
        return boundUs;
    }

    /** Raises the latencies of the legs that start at {@code terminal}, or end there if {@code areLegsInbound}. */
    void raiseLegs(int terminal, boolean areLegsInbound, int[] legsUs) {
        if (isImpassable()) {
            Arrays.fill(legsUs, Latency.UNREACHABLE);
        }
        for (Row row : rows) {
            row.raiseLegs(terminal, areLegsInbound, legsUs);
        }
    }

    /** Returns the weaker bounds that keep only the unreachable legs. */
    LegBounds omitLatencies() {
        return isImpassable()
                ? this
                : new LegBounds(Arrays.stream(rows).map(Row::omitLatencies).toList());
    }

    private boolean isImpassable() {
        return rows.length == 0;
    }
}
