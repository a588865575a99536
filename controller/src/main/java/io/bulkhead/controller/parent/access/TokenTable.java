package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.GatewayRegistry;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.RegisterGateway;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    private GatewayRegistry registry;

    TokenTable(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        AccessTable.TOKENS.getEntries(contents).forEach((key, bytes) -> {
            TokenRecord token = AccessTable.TOKENS.parseValue(TokenRecord.parser(), bytes);
            entriesByName.put(token.getName(), new Entry(key, token));
        });
        registry = AccessTable.GATEWAYS.readSingleValue(GatewayRegistry.parser(), contents);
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
        storeToken(token);
        return Outcome.getDefaultInstance();
    }

    /** {@code token} may be one of a gateway's configuration, which is stored from then on. */
    Outcome resumeToken(TokenRecord token) {
        Entry stored = entriesByName.get(token.getName());
        if (stored != null && stored.token().getRevoked()) {
            return createRejection(Outcome.Code.ALREADY_EXISTS, token, "is revoked");
        }
        storeToken((stored == null ? token : stored.token())
                .toBuilder().clearSuspended().build());
        return Outcome.getDefaultInstance();
    }

    /** Follows a restore, which may have lost the revocation of any token. */
    void suspendTokens(long restoredAtMs) {
        for (Entry entry : List.copyOf(entriesByName.values())) {
            if (!entry.token().getRevoked()) {
                storeToken(entry.token().toBuilder().setSuspended(true).build());
            }
        }
        GatewayRegistry.Builder next = registry.toBuilder();
        if (registry.getFileIdsCount() == 0) {
            // No gateway can vouch for a backup that lists none, such as one from before release 0.5.0.
            next.setSuspendedBeforeMs(restoredAtMs);
        } else if (registry.getAwaitedGatewaysCount() > 0) {
            next.setSuspendedBeforeMs(registry.getRestoredAtMs());
        }
        storeRegistry(next.setRestoredAtMs(restoredAtMs)
                .clearAwaitedGateways()
                .addAllAwaitedGateways(new TreeSet<>(registry.getFileIdsMap().keySet())));
    }

    void registerGateway(RegisterGateway gateway) {
        GatewayRegistry.Builder next = registry.toBuilder().putFileIds(gateway.getName(), gateway.getFileId());
        List<String> awaited = new ArrayList<>(registry.getAwaitedGatewaysList());
        boolean hasSameFile =
                gateway.getFileId() != 0 && gateway.getFileId() == registry.getFileIdsOrDefault(gateway.getName(), 0);
        boolean mayHaveLostRevocation = registry.containsFileIds(gateway.getName())
                ? awaited.remove(gateway.getName()) && !hasSameFile
                : gateway.getHasReplacedId();
        if (mayHaveLostRevocation) {
            next.setSuspendedBeforeMs(registry.getRestoredAtMs());
            awaited.clear();
        }
        storeRegistry(next.clearAwaitedGateways().addAllAwaitedGateways(awaited));
    }

    boolean isRevokedOrSuspended(String name) {
        Entry entry = entriesByName.get(name);
        return entry != null && (entry.token().getRevoked() || entry.token().getSuspended());
    }

    TokenSet getTokenSet() {
        TokenSet.Builder tokenSet = TokenSet.newBuilder().setRegistry(registry);
        entriesByName.values().forEach(entry -> tokenSet.addTokens(entry.token()));
        return tokenSet.build();
    }

    private void storeToken(TokenRecord token) {
        Entry stored = entriesByName.get(token.getName());
        long key = stored == null ? entriesByName.size() : stored.key();
        entriesByName.put(token.getName(), new Entry(key, token));
        writer.accept(AccessTable.TOKENS.createWrite(key, token));
    }

    private void storeRegistry(GatewayRegistry.Builder next) {
        registry = next.build();
        writer.accept(AccessTable.GATEWAYS.createWrite(0, registry));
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
