package io.bulkhead.simulator.check;

/** A broken invariant. It is an Error, so that no controller's exception handler can swallow it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    /** The invariants of docs/architecture.md, and what a run must reach after its last fault. */
    public enum Invariant {
        FAIL_STATIC,
        WHOLE_PATH,
        NO_OVERLOAD,
        CONTAINMENT,
        DURABILITY,
        COMPLETENESS,
        ABSTRACTION,
        TRUE_STATUS,
        COMPLIANCE,
        GROUP_DIVERSITY,
        CO_ROUTING,
        NO_LEAK,
        QUIESCENCE
    }

    public Violation(Invariant invariant, String detail) {
        super(invariant + ": " + detail);
    }
}
