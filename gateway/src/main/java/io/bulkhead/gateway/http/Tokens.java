package io.bulkhead.gateway.http;

import com.google.protobuf.ByteString;
import io.bulkhead.deployment.ApiToken;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AccessRole;
import io.bulkhead.protocol.GatewayRegistry;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.protocol.TokenSet;
import io.vertx.core.Future;
import java.time.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tokens of the gateway's configuration and those that the parent stores, which override them by name. */
public final class Tokens {
    public enum State {
        ACTIVE,
        EXPIRED,
        /** Older than a restore of the parent, which may have lost its revocation. */
        SUSPENDED,
        REVOKED
    }

    private final List<TokenRecord> configuredTokens;
    private final ParentLink parent;
    private final RevokedTokens revokedTokens;
    private final Clock clock;
    private final Map<String, TokenRecord> tokensByName = new TreeMap<>();
    private final Map<ByteString, TokenRecord> tokensByHash = new HashMap<>();
    private final Set<String> awaitingNames = new HashSet<>();
    private @Nullable TokenSet indexedSet;

    public Tokens(List<ApiToken> configuredTokens, ParentLink parent, RevokedTokens revokedTokens, Clock clock) {
        this.revokedTokens = revokedTokens;
        this.configuredTokens = configuredTokens.stream()
                .map(token -> TokenRecord.newBuilder()
                        .setName(token.name())
                        .setRole(EnumNames.parseName(AccessRole.class, "role", token.role()))
                        .setSecretHash(ByteString.fromHex(token.sha256()))
                        .setCreatedAtMs(token.createdAtMs())
                        .setExpiresAtMs(token.expiresAtMs())
                        .build())
                .toList();
        this.parent = parent;
        this.clock = clock;
        parent.setTokenListener(revokedTokens::mergeTokens);
    }

    public static ByteString hashSecret(String secret) {
        return ByteString.fromHex(ApiToken.hashSecret(secret));
    }

    public Collection<TokenRecord> listTokens() {
        updateIndexes();
        return tokensByName.values();
    }

    public @Nullable TokenRecord findByName(String name) {
        updateIndexes();
        return tokensByName.get(name);
    }

    /** Compares hashes, so the time of the lookup reveals nothing about a secret. */
    @Nullable
    TokenRecord findBySecret(String secret) {
        updateIndexes();
        return tokensByHash.get(hashSecret(secret));
    }

    /** Returns the present state of {@code token}, which may be an earlier copy. */
    public State getState(TokenRecord token) {
        if (token.getName().startsWith(IdentityProvider.NAME_PREFIX)) {
            return token.getExpiresAtMs() <= clock.millis() ? State.EXPIRED : State.ACTIVE;
        }
        TokenRecord current = findByName(token.getName());
        if (current == null
                || revokedTokens.isRevoked(current)
                || !current.getSecretHash().equals(token.getSecretHash())) {
            return State.REVOKED;
        }
        if (current.getExpiresAtMs() != 0 && current.getExpiresAtMs() <= clock.millis()) {
            return State.EXPIRED;
        }
        return current.getSuspended() ? State.SUSPENDED : State.ACTIVE;
    }

    /** Counts the active tokens in the last sixth of their lifetime, which is 15 days by default. Returns 0 before the parent has answered. */
    public long countExpiringTokens() {
        return parent.getTokenSet() == null
                ? 0
                : listTokens().stream()
                        .filter(token -> token.getExpiresAtMs() != 0 && getState(token) == State.ACTIVE)
                        .filter(token -> 6 * (token.getExpiresAtMs() - clock.millis())
                                < token.getExpiresAtMs() - token.getCreatedAtMs())
                        .count();
    }

    /** Returns the gateways whose registration would end the suspension of {@code token}. */
    List<String> listAwaitedGateways(TokenRecord token) {
        return awaitingNames.contains(token.getName())
                ? revokedTokens.listAwaitedGateways(
                        Objects.requireNonNull(indexedSet).getRegistry())
                : List.of();
    }

    /** Returns a function that completes once this copy has every change that was acknowledged before this call. */
    Supplier<Future<Void>> createReadBarrier() {
        long requestId = parent.getLastRequestId();
        return () -> parent.awaitReplyAfter(requestId);
    }

    private void updateIndexes() {
        TokenSet storedSet = parent.getTokenSet();
        if (storedSet == null) {
            throw new ProblemException(503, "the gateway has not reached the parent group's leader yet");
        }
        if (indexedSet == null || !storedSet.equals(indexedSet)) {
            tokensByName.clear();
            tokensByHash.clear();
            awaitingNames.clear();
            configuredTokens.forEach(token -> indexConfiguredToken(token, storedSet.getRegistry()));
            for (TokenRecord token : storedSet.getTokensList()) {
                tokensByName.put(token.getName(), token);
                awaitingNames.remove(token.getName());
            }
            tokensByName.values().forEach(token -> tokensByHash.put(token.getSecretHash(), token));
        }
        indexedSet = storedSet;
    }

    private void indexConfiguredToken(TokenRecord token, GatewayRegistry registry) {
        boolean isSuspended = token.getCreatedAtMs() < registry.getSuspendedBeforeMs();
        boolean isAwaiting = !isSuspended
                && !revokedTokens.listAwaitedGateways(registry).isEmpty()
                && token.getCreatedAtMs() < registry.getRestoredAtMs();
        if (isAwaiting) {
            awaitingNames.add(token.getName());
        }
        tokensByName.put(
                token.getName(),
                token.toBuilder().setSuspended(isSuspended || isAwaiting).build());
    }
}
