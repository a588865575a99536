package io.bulkhead.deployment;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;

/**
 * What a gateway knows of a bearer token.
 *
 * @param sha256 the result of {@link #hashSecret}
 * @param createdAtMs a later restore of the parent may suspend it
 * @param expiresAtMs 0, as in the files of releases before 0.5.0, means never
 */
public record ApiToken(String name, String role, String sha256, long createdAtMs, long expiresAtMs) {
    public static final Duration DEFAULT_LIFETIME = Duration.ofDays(90);
    public static final String ADMIN_ROLE = "admin";

    private static final SecureRandom RANDOM = new SecureRandom();

    public static ApiToken createAdminToken(String name, String secret, Duration lifetime) {
        long nowMs = System.currentTimeMillis();
        return new ApiToken(name, ADMIN_ROLE, hashSecret(secret), nowMs, nowMs + lifetime.toMillis());
    }

    public static String generateSecret() {
        byte[] bytes = new byte[32];
        RANDOM.nextBytes(bytes);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    /** Returns lower-case hexadecimal. A secret has 256 random bits, so it needs no salt and no slow hash. */
    public static String hashSecret(String secret) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            return HexFormat.of().formatHex(digest.digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK does not support SHA-256", e);
        }
    }

    public ApiToken withExpiry(Instant time) {
        return new ApiToken(name, role, sha256, createdAtMs, time.toEpochMilli());
    }
}
