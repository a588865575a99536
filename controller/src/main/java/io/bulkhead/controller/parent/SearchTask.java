package io.bulkhead.controller.parent;

import io.bulkhead.routing.TopologyView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The searches that one worker task runs. Their results depend only on the arguments and on the proposal, which has for
 * each update a count and that many directed links.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record SearchTask(List<Update> updates, TopologyView view, long[] residualsKbps, BoundaryLedger ledger) {
    /** Bounds what a false proposal adds to the time of a search. */
    private static final int MAX_PROPOSED_LINK_COUNT = 256;

    int[] proposeLinks() {
        IntArrayList proposal = new IntArrayList();
        for (Update update : updates) {
            int[] links = update.proposeLinks(view, residualsKbps, ledger);
            proposal.add(links.length);
            proposal.addElements(proposal.size(), links);
        }
        return proposal.toIntArray();
    }

    void searchPaths(int[] proposal) {
        int offset = 0;
        for (Update update : updates) {
            int count = offset < proposal.length ? proposal[offset++] : 0;
            count = Math.max(0, Math.min(count, proposal.length - offset));
            int[] links = Arrays.copyOfRange(proposal, offset, offset + Math.min(count, MAX_PROPOSED_LINK_COUNT));
            update.search(view, residualsKbps, links);
            offset += count;
        }
    }
}
