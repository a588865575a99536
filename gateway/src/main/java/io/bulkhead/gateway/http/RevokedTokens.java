package io.bulkhead.gateway.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.TokenFingerprints;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway's own durable copy of the revocations. A parent that is restored from a backup has lost the later ones, so
 * the gateway keeps refusing those tokens, and revokes them again.
 */
public final class RevokedTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);

    private final Path file;
    private final String gatewayName;
    private final ParentLink parent;
    private final Map<ByteString, TokenRecord> tokensByHash = new LinkedHashMap<>();
    private final Set<ByteString> pendingHashes = new HashSet<>();
    private int savedCount;

    public RevokedTokens(Path file, String gatewayName, ParentLink parent) throws IOException {
        this.file = file;
        this.gatewayName = gatewayName;
        this.parent = parent;
        if (Files.exists(file)) {
            try {
                addRevokedTokens(TokenSet.parseFrom(Files.readAllBytes(file)));
            } catch (InvalidProtocolBufferException e) {
                throw new IOException(file + " is corrupt; copy it from another gateway, or delete it", e);
            }
        }
        savedCount = tokensByHash.size();
    }

    /** Saves the revocations that only the parent or its children have, and sends the parent those that it lacks. */
    public void mergeTokens(TokenSet parentTokens, List<TokenRecord> configuredTokens) {
        addRevokedTokens(parentTokens);
        Set<Long> lostRevocations = new HashSet<>(parentTokens.getLostRevocationsList());
        Stream.concat(configuredTokens.stream(), parentTokens.getTokensList().stream())
                .filter(token -> lostRevocations.contains(TokenFingerprints.computeFingerprint(token)))
                .forEach(token -> tokensByHash.put(
                        token.getSecretHash(),
                        token.toBuilder().setRevoked(true).build()));
        if (savedCount < tokensByHash.size()) {
            saveTokens();
        }
        Map<String, TokenRecord> storedByName =
                parentTokens.getTokensList().stream().collect(Collectors.toMap(TokenRecord::getName, token -> token));
        for (TokenRecord token : tokensByHash.values()) {
            TokenRecord stored = storedByName.get(token.getName());
            boolean isLost = stored == null
                    || (!stored.getRevoked() && stored.getSecretHash().equals(token.getSecretHash()));
            if (isLost && pendingHashes.add(token.getSecretHash())) {
                sendRevocation(token);
            }
        }
    }

    boolean isRevoked(TokenRecord token) {
        return token.getRevoked() || tokensByHash.containsKey(token.getSecretHash());
    }

    private void addRevokedTokens(TokenSet tokens) {
        tokens.getTokensList().stream()
                .filter(TokenRecord::getRevoked)
                .forEach(token -> tokensByHash.put(token.getSecretHash(), token));
    }

    /** Blocks the event loop, so that the file is durable before the revocation is acknowledged. */
    private void saveTokens() {
        try {
            PrivateFiles.write(
                    file,
                    TokenSet.newBuilder()
                            .addAllTokens(tokensByHash.values())
                            .build()
                            .toByteArray());
            savedCount = tokensByHash.size();
        } catch (IOException e) {
            LOG.error("Cannot write {}; a restore of the parent may revive revoked tokens", file, e);
        }
    }

    /** All gateways use the same idempotency key, so the audit log gets one record. */
    private void sendRevocation(TokenRecord token) {
        Caller.Builder caller = Caller.newBuilder()
                .setAddress(gatewayName)
                .setIdempotencyKey(TokenFingerprints.computeFingerprint(token))
                .setAuditItem(
                        ChangeSender.createAuditItem("token.revoke", token.getName(), "repeated after a restore"));
        parent.sendRequest(GatewayMessage.newBuilder().setPutToken(token).setCaller(caller))
                .onComplete(unused -> pendingHashes.remove(token.getSecretHash()));
    }
}
