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
 * each attempt a count and that many directed links, or {@link #NO_LINKS}.
 *
 * <p>Replicas wait for the searches of a proposal. A full search can take milliseconds, so the attempts
 * without links follow in a task of their own.
 */
final class SearchTask<T extends Attempt> {
    private static final int NO_LINKS = -1;

    /** Bounds what a false proposal adds to the time of a search. */
    private static final int MAX_PROPOSED_LINK_COUNT = 256;

    private final List<T> attempts;
    private final TopologyView view;
    private final long[] residualsKbps;
    private final BoundaryLedger ledger;
    private final List<T> proposedAttempts = new ArrayList<>();
    private final List<T> otherAttempts = new ArrayList<>();

    SearchTask(List<T> attempts, TopologyView view, long[] residualsKbps, BoundaryLedger ledger) {
        this.attempts = attempts;
        this.view = view;
        this.residualsKbps = residualsKbps;
        this.ledger = ledger;
    }

    /** {@code onSearched} receives each attempt once, on the controller's thread. */
    void start(Environment environment, Consumer<List<T>> onSearched) {
        environment.runOnWorker(this::proposeLinks, this::searchProposedLinks, () -> {
            onSearched.accept(proposedAttempts);
            if (!otherAttempts.isEmpty()) {
                environment.runUrgently(
                        () -> otherAttempts.forEach(attempt -> attempt.search(view, residualsKbps, null)),
                        () -> onSearched.accept(otherAttempts));
            }
        });
    }

    private int[] proposeLinks() {
        IntArrayList proposal = new IntArrayList();
        for (T attempt : attempts) {
            int[] links = attempt.proposeLinks(view, residualsKbps, ledger);
            proposal.add(links == null ? NO_LINKS : links.length);
            if (links != null) {
                proposal.addElements(proposal.size(), links);
            }
        }
        return proposal.toIntArray();
    }

    private void searchProposedLinks(int[] proposal) {
        int offset = 0;
        for (T attempt : attempts) {
            int count = offset < proposal.length ? proposal[offset++] : NO_LINKS;
            if (count < 0 || count > Math.min(MAX_PROPOSED_LINK_COUNT, proposal.length - offset)) {
                otherAttempts.add(attempt);
            } else {
                attempt.search(view, residualsKbps, Arrays.copyOfRange(proposal, offset, offset + count));
                proposedAttempts.add(attempt);
                offset += count;
            }
        }
    }
}
