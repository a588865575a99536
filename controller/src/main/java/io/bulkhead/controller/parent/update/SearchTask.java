package io.bulkhead.controller.parent.update;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.state.BoundaryLedger;
import io.bulkhead.routing.TopologyView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The searches that one worker task runs. Their results depend only on the arguments and on the proposal, which has for
 * each update a count and that many directed links, or {@link #NO_LINKS}.
 *
 * <p>Replicas wait for the searches of a proposal. A full search can take milliseconds, so the updates
 * without links follow in a task of their own.
 */
final class SearchTask {
    private static final int NO_LINKS = -1;

    /** Bounds what a false proposal adds to the time of a search. */
    private static final int MAX_PROPOSED_LINK_COUNT = 256;

    private final List<Update> updates;
    private final TopologyView view;
    private final long[] residualsKbps;
    private final BoundaryLedger ledger;
    private final List<Update> proposedUpdates = new ArrayList<>();
    private final List<Update> otherUpdates = new ArrayList<>();

    SearchTask(List<Update> updates, TopologyView view, long[] residualsKbps, BoundaryLedger ledger) {
        this.updates = updates;
        this.view = view;
        this.residualsKbps = residualsKbps;
        this.ledger = ledger;
    }

    /** {@code onSearched} receives each update once, on the controller's thread. */
    void start(Environment environment, Consumer<List<Update>> onSearched) {
        environment.runOnWorker(this::proposeLinks, this::searchProposedLinks, () -> {
            onSearched.accept(proposedUpdates);
            if (!otherUpdates.isEmpty()) {
                environment.runUrgently(
                        () -> otherUpdates.forEach(update -> update.search(view, residualsKbps, null)),
                        () -> onSearched.accept(otherUpdates));
            }
        });
    }

    private int[] proposeLinks() {
        IntArrayList proposal = new IntArrayList();
        for (Update update : updates) {
            int[] links = update.proposeLinks(view, residualsKbps, ledger);
            proposal.add(links == null ? NO_LINKS : links.length);
            if (links != null) {
                proposal.addElements(proposal.size(), links);
            }
        }
        return proposal.toIntArray();
    }

    private void searchProposedLinks(int[] proposal) {
        int offset = 0;
        for (Update update : updates) {
            int count = offset < proposal.length ? proposal[offset++] : NO_LINKS;
            if (count < 0 || count > Math.min(MAX_PROPOSED_LINK_COUNT, proposal.length - offset)) {
                otherUpdates.add(update);
            } else {
                update.search(view, residualsKbps, Arrays.copyOfRange(proposal, offset, offset + count));
                proposedUpdates.add(update);
                offset += count;
            }
        }
    }
}
