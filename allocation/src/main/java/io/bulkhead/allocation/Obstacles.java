package io.bulkhead.allocation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What a failed search for paths depends on. It would fail again, whatever changed elsewhere. */
final class Obstacles {
    /** The directed boundary links that lacked capacity. */
    final BitSet fullLinks = new BitSet(0);

    /** The domains whose legs were examined. */
    final BitSet domains = new BitSet(0);

    /** The corrections whose alternatives were all tried. */
    final List<Correction> branchedCorrections = new ArrayList<>(0);

    boolean includesCorrection(Correction correction) {
        return domains.get(correction.domain())
                && (correction.isUnconditional() || branchedCorrections.contains(correction));
    }
}
