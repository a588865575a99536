package io.bulkhead.softswitch.pipeline;

/** The conditions other than the match by which a request selects entries. */
record EntryFilter(long cookie, long cookieMask, int outPort, int outGroup) {
    /** OFPP_ANY and OFPG_ANY. */
    static final int ANY = -1;

    boolean accepts(FlowEntry entry) {
        return ((entry.cookie ^ cookie) & cookieMask) == 0
                && (outPort == ANY || entry.hasAction(Actions.encodeOutput(outPort)))
                && (outGroup == ANY || entry.hasAction(Actions.encodeGroup(outGroup)));
    }
}
