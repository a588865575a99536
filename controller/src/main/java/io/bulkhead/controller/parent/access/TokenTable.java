package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.TokenFingerprints;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The API's tokens. Gateways authenticate against a copy. */
final class TokenTable {
    /** Keeps the set, which every gateway receives whole, near 1 MB. */
    private static final int MAX_TOKEN_COUNT = 10_000;

    private record Entry(long key, TokenRecord token) {}

    private final Consumer<Write> writer;
    private final Map<String, Entry> entriesByName = new TreeMap<>();

    /** The fingerprints of the revoked entries. It only grows. */
    private final List<Long> revocations = new ArrayList<>();

    /** By child: the fingerprints in its Hello that were not in {@link #revocations}. */
    private final Map<Integer, Set<Long>> lostRevocations = new TreeMap<>();

    TokenTable(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        AccessTable.TOKENS.getEntries(contents).forEach((key, bytes) -> {
            TokenRecord token = AccessTable.TOKENS.parseValue(TokenRecord.parser(), bytes);
            entriesByName.put(token.getName(), new Entry(key, token));
        });
        entriesByName.values().forEach(entry -> indexRevocation(entry.token()));
    }

    /** Adds a token under a new name, or revokes one. A revocation is final. */
    Outcome putToken(TokenRecord token) {
        Entry stored = entriesByName.get(token.getName());
        if (!token.getRevoked() && stored != null) {
            return createRejection(Outcome.Code.ALREADY_EXISTS, token, "is the name of an existing or revoked token");
        }
        if (!token.getRevoked() && entriesByName.size() >= MAX_TOKEN_COUNT) {
            return createRejection(Outcome.Code.INVALID, token, "exceeds the limit of " + MAX_TOKEN_COUNT + " tokens");
        }
        long key = stored == null ? entriesByName.size() : stored.key();
        entriesByName.put(token.getName(), new Entry(key, token));
        writer.accept(AccessTable.TOKENS.createWrite(key, token));
        if (stored == null || !stored.token().equals(token)) {
            indexRevocation(token);
        }
        return Outcome.getDefaultInstance();
    }

    private void indexRevocation(TokenRecord token) {
        if (token.getRevoked()) {
            revocations.add(TokenFingerprints.computeFingerprint(token));
        }
    }

    List<Long> getRevocations() {
        return Collections.unmodifiableList(revocations);
    }

    /** Takes the fingerprints that {@code child} keeps, and returns whether the token set has changed. */
    boolean setChildRevocations(int child, List<Long> fingerprints) {
        Set<Long> lost =
                new TreeSet<>(fingerprints.subList(0, Math.min(fingerprints.size(), TokenFingerprints.MAX_COUNT)));
        revocations.forEach(lost::remove);
        // Only a child's first report counts, so a lying child cannot make the parent send token sets at will.
        return !lost.isEmpty() && lostRevocations.putIfAbsent(child, lost) == null;
    }

    boolean isRevoked(String name) {
        Entry entry = entriesByName.get(name);
        return entry != null && entry.token().getRevoked();
    }

    TokenSet getTokenSet() {
        TokenSet.Builder tokenSet = TokenSet.newBuilder();
        entriesByName.values().forEach(entry -> tokenSet.addTokens(entry.token()));
        return tokenSet.addAllLostRevocations(new TreeSet<>(
                        lostRevocations.values().stream().flatMap(Set::stream).toList()))
                .build();
    }

    private static Outcome createRejection(Outcome.Code code, TokenRecord token, String detail) {
        return Outcome.newBuilder()
                .setCode(code)
                .setField("name")
                .setValue(token.getName())
                .setDetail(detail)
                .build();
    }
}
