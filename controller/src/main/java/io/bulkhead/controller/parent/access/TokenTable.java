package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The API's tokens. Gateways authenticate against a copy. */
final class TokenTable {
    /** Keeps the set, which every gateway receives whole, near 1 MB. */
    private static final int MAX_TOKEN_COUNT = 10_000;

    private record Entry(long key, TokenRecord token) {}

    private final Consumer<Write> writer;
    private final Map<String, Entry> entriesByName = new TreeMap<>();

    TokenTable(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        AccessTable.TOKENS.getEntries(contents).forEach((key, bytes) -> {
            TokenRecord token = AccessTable.TOKENS.parseValue(TokenRecord.parser(), bytes);
            entriesByName.put(token.getName(), new Entry(key, token));
        });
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
        return Outcome.getDefaultInstance();
    }

    boolean isRevoked(String name) {
        Entry entry = entriesByName.get(name);
        return entry != null && entry.token().getRevoked();
    }

    TokenSet getTokenSet() {
        TokenSet.Builder tokenSet = TokenSet.newBuilder();
        entriesByName.values().forEach(entry -> tokenSet.addTokens(entry.token()));
        return tokenSet.build();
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
