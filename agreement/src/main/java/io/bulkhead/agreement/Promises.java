package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.Certificate;
import io.bulkhead.agreement.wire.Statement.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The rule that starts a view or a generation: a quorum has promised to leave the earlier ones, and none of them was
 * beyond the starting point. Whatever was committed is then at or before that point.
 */
record Promises(Certifier certifier, Kind kind, long generation, long view, Position start) {
    /** Returns a quorum of the promises of this replica and its peers, or an empty list if there is none. */
    List<Certificate> collect(Certificate own, Peers peers, Function<Peer, Certificate> getPromise) {
        List<Certificate> promises = new ArrayList<>();
        if (isSatisfied(own)) {
            promises.add(own);
        }
        for (Peer peer : peers.getAll()) {
            Certificate promise = getPromise.apply(peer);
            if (promises.size() < Quorums.QUORUM && isSatisfied(promise)) {
                Certificate verified = certifier.verifySigner(promise, peer.getIndex(), peer.getIndex());
                if (verified != null) {
                    promises.add(verified);
                }
            }
        }
        return promises.size() == Quorums.QUORUM ? promises : List.of();
    }

    /** Returns whether {@code promises} would be a quorum if their signatures were valid. */
    boolean isWellFormedQuorum(List<Certificate> promises) {
        return promises.size() == Quorums.QUORUM
                && promises.stream().allMatch(promise -> isSatisfied(promise) && promise.getSignaturesCount() == 1)
                && promises.stream()
                                .map(promise -> promise.getSignatures(0).getReplica())
                                .distinct()
                                .count()
                        == Quorums.QUORUM;
    }

    private boolean isSatisfied(Certificate promise) {
        Position position = Position.ofPromise(promise);
        return !position.isAfter(start)
                && promise.getStatement().equals(Statements.createPromise(kind, generation, view, position));
    }
}
