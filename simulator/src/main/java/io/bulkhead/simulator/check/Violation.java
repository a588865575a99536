package io.bulkhead.simulator.check;

/** A broken invariant. It is an Error, so that no controller's exception handler can swallow it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    /** The invariants of docs/guarantees.md, and what a run must reach after its last fault. Each says what fails it. */
    public enum Invariant {
        /**
         * Checked at each table change: a working active path is shut with no current failure on it, or an installed
         * flow's paths change with no request, failure or liar on them.
         */
        FAIL_STATIC,
        /**
         * Checked at each table change and packet: an ingress entry leads into a loop, a drop, a hop that is metered as
         * unused, or another version's links. Each flow sends a packet just before its ingress switch changes.
         */
        WHOLE_PATH,
        /**
         * Checked at each path change and at quiescence: active paths, up to a hop that is metered down to nothing,
         * exceed a link's capacity; at quiescence, active and standby paths do.
         */
        NO_OVERLOAD,
        /**
         * Checked at each table change: a working active path is shut with no current failure on it, or an installed
         * flow's paths change with no request, failure or liar on them.
         *
         * <p>Checked after a cut while domains lie: a flow that can avoid the liars has no path after one deadline for
         * each, plus the time of an honest reroute (1.1 s under the default conditions). Only with {@code --parent
         * model}.
         *
         * <p>Checked at the end of the round with liars: an honest domain is quarantined. A flow with no endpoint in a
         * liar stays pending, or is refused or loses its packets although it could avoid the liars. A link is reserved
         * for more than its flows' bandwidth.
         */
        CONTAINMENT,
        /**
         * Checked at each reply and record and at quiescence: a revision goes back, or an acknowledged request ends
         * neither installed nor refused. A delete may stay pending only while an ingress switch has no power.
         */
        DURABILITY,
        /**
         * Checked at quiescence: an exhaustive search finds paths for a flow that is refused for any reason but {@code
         * search_limit}.
         */
        COMPLETENESS,
        /** Checked at each message to the parent: it contains the ID of a switch or an interior link. */
        ABSTRACTION,
        /**
         * Checked at each record, every 250 ms and at quiescence: a record shows a path that no switch has had, or
         * {@code deleted} while a switch forwards. A flow shows as forwarding 5 s after its path or its source's
         * controllers stopped, or 15 s after its ingress switch fell silent. At quiescence, a record differs from the
         * tables; a loss that has ended may show for 10 more minutes, the time of 512 probes.
         */
        TRUE_STATUS,
        /**
         * Checked at quiescence: an installed flow's paths are down, too slow, in an excluded domain or not diverse.
         */
        COMPLIANCE,
        /**
         * Checked at each path change and at quiescence: paths of two members of a diversity group share a link, a
         * switch that is an end of neither, or an SRLG after records have shown both as neither provisional nor
         * invalid. A provisional path may overlap that of an orphan.
         */
        GROUP_DIVERSITY,
        /**
         * Checked at quiescence: the directions of a bidirectional flow differ in their links or their selection,
         * although it is installed or they have a path in common.
         */
        CO_ROUTING,
        /** Checked after all deletes: a rule, meter, label, route, hold or reservation remains. */
        NO_LEAK,
        QUIESCENCE
    }

    public Violation(Invariant invariant, String detail) {
        super(invariant + ": " + detail);
    }
}
