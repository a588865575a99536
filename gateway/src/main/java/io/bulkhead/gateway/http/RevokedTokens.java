package io.bulkhead.gateway.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GatewayRegistry;
import io.bulkhead.protocol.RegisterGateway;
import io.bulkhead.protocol.TokenRecord;
import io.bulkhead.protocol.TokenSet;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway's own durable copy of the revocations. A parent that is restored from a backup has lost the later ones, so
 * the gateway keeps refusing those tokens, and revokes them again. The file's ID shows the parent whether it is
 * still the one that the gateway had at the backup. A file that may be an earlier version gets another ID.
 */
public final class RevokedTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);

    private record Registration(long term, long fileId, boolean isListed) {}

    private final Path file;
    private final FileFingerprint fingerprint;
    private final String gatewayName;
    private final ParentLink parent;
    private final Map<ByteString, TokenRecord> tokensByHash = new LinkedHashMap<>();
    private final Set<ByteString> pendingHashes = new HashSet<>();
    private @Nullable Registration sentRegistration;
    private long fileId;
    private int savedCount;
    private boolean hasReplacedId;

    public RevokedTokens(Path file, String gatewayName, ParentLink parent) throws IOException {
        this.file = file;
        fingerprint = new FileFingerprint(file, file.resolveSibling("revoked-tokens.ctime"));
        this.gatewayName = gatewayName;
        this.parent = parent;
        TokenSet saved = readTokens(file);
        addRevokedTokens(saved);
        savedCount = tokensByHash.size();
        if (saved.getFileId() != 0 && fingerprint.matchesFile(saved.getRequiresHash())) {
            fileId = saved.getFileId();
        }
        hasReplacedId =
                saved.getHasReplacedId() || (fileId == 0 && (saved.getFileId() != 0 || fingerprint.hasSavedHash()));
        if (fileId == 0 || !saved.getRequiresHash()) {
            saveTokens();
        }
    }

    private static TokenSet readTokens(Path file) throws IOException {
        try {
            return Files.exists(file) ? TokenSet.parseFrom(Files.readAllBytes(file)) : TokenSet.getDefaultInstance();
        } catch (InvalidProtocolBufferException e) {
            throw new IOException(file + " is corrupt; copy it from another gateway, or delete it", e);
        }
    }

    /** Adds this gateway if the backup does not list it, and its registration will suspend the configured tokens. */
    List<String> listAwaitedGateways(GatewayRegistry registry) {
        List<String> awaited = new ArrayList<>(registry.getAwaitedGatewaysList());
        if (hasReplacedId && !registry.containsFileIds(gatewayName)) {
            awaited.add(gatewayName);
        }
        return awaited;
    }

    /** Saves the revocations that only the parent has, and sends the parent those that it lacks. */
    public void mergeTokens(TokenSet parentTokens) {
        addRevokedTokens(parentTokens);
        if (savedCount < tokensByHash.size()) {
            saveTokens();
        }
        Map<String, TokenRecord> storedByName =
                parentTokens.getTokensList().stream().collect(Collectors.toMap(TokenRecord::getName, token -> token));
        boolean hasLostRevocation = false;
        for (TokenRecord token : tokensByHash.values()) {
            TokenRecord stored = storedByName.get(token.getName());
            boolean isLost = stored == null
                    || (!stored.getRevoked() && stored.getSecretHash().equals(token.getSecretHash()));
            hasLostRevocation |= isLost;
            if (isLost && pendingHashes.add(token.getSecretHash())) {
                sendRevocation(token);
            }
        }
        if (!hasLostRevocation) {
            registerFile(parentTokens.getRegistry());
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

    private void registerFile(GatewayRegistry registry) {
        boolean isRegistered =
                Long.valueOf(fileId).equals(registry.getFileIdsMap().get(gatewayName))
                        && !registry.getAwaitedGatewaysList().contains(gatewayName);
        // Once in a term, or two processes with one name would replace each other's ID without end.
        // A parent with empty disks repeats its terms, and lists none.
        Registration registration = new Registration(parent.getTerm(), fileId, registry.containsFileIds(gatewayName));
        if (isRegistered && sentRegistration != null && !sentRegistration.isListed()) {
            sentRegistration = null;
        } else if (!isRegistered && !registration.equals(sentRegistration)) {
            sentRegistration = registration;
            parent.sendRequest(GatewayMessage.newBuilder()
                            .setRegisterGateway(RegisterGateway.newBuilder()
                                    .setName(gatewayName)
                                    .setFileId(fileId)
                                    .setHasReplacedId(hasReplacedId)))
                    .onFailure(unused -> sentRegistration = null);
        }
    }

    /** Blocks the event loop, so that the file is durable before the revocation is acknowledged. */
    private void saveTokens() {
        long id = fileId != 0 ? fileId : new SecureRandom().nextLong(1, Long.MAX_VALUE);
        try {
            PrivateFiles.write(
                    file,
                    TokenSet.newBuilder()
                            .addAllTokens(tokensByHash.values())
                            .setFileId(id)
                            .setRequiresHash(true)
                            .setHasReplacedId(hasReplacedId)
                            .build()
                            .toByteArray());
            fingerprint.save();
            savedCount = tokensByHash.size();
            fileId = id;
        } catch (IOException e) {
            // Without its ID, the outdated file vouches for no token.
            fileId = 0;
            hasReplacedId = true;
            boolean isDeleted = file.toFile().delete();
            LOG.error(
                    "Cannot write {} (deleted: {}); old disks of the parent may revive revoked tokens",
                    file,
                    isDeleted,
                    e);
        }
    }

    /** All gateways use the same idempotency key, so the audit log gets one record. */
    private void sendRevocation(TokenRecord token) {
        Caller.Builder caller = Caller.newBuilder()
                .setAddress(gatewayName)
                .setIdempotencyKey(token.getSecretHash().asReadOnlyByteBuffer().getLong())
                .setAuditItem(
                        ChangeSender.createAuditItem("token.revoke", token.getName(), "repeated after a restore"));
        parent.sendRequest(GatewayMessage.newBuilder().setPutToken(token).setCaller(caller))
                .onComplete(unused -> pendingHashes.remove(token.getSecretHash()));
    }
}
