package io.bulkhead.controller;

import com.google.common.hash.Hashing;
import io.bulkhead.openflow.DataPlane;
import java.util.random.RandomGenerator;

/**
 * From the lowest bit, a nonce has the route label, a flag, 5 bits of a serial number and 38 random bits. If the flag is
 * set, the source replaces the random bits with its own, so that no parent replica knows what the probe carries.
 */
public final class ProbeNonces {
    private static final long SECRET_FLAG = DataPlane.MAX_LABEL + 1L;
    private static final int SERIAL_COUNT = 32;
    private static final long KEY_MASK = 2 * SECRET_FLAG * SERIAL_COUNT - 1;

    private ProbeNonces() {}

    public static long createNonce(int routeLabel, RandomGenerator random) {
        return random.nextLong() * 2 * SECRET_FLAG | routeLabel;
    }

    /** Returns a nonce that asks the source for a secret. */
    public static long createSecretRequest(int routeLabel, long serialNumber, RandomGenerator random) {
        return replaceRandomBits((2 * serialNumber + 1) * SECRET_FLAG | routeLabel, random);
    }

    public static boolean hasSecretFlag(long nonce) {
        return (nonce & SECRET_FLAG) != 0;
    }

    public static long replaceRandomBits(long nonce, RandomGenerator random) {
        return (random.nextLong() & ~KEY_MASK) | getKey(nonce);
    }

    /** Returns the bits that a request and its secret share. */
    public static int getKey(long nonce) {
        return (int) (nonce & KEY_MASK);
    }

    /** {@code request} is the salt, so a search for the secret cannot begin before its probe is issued. */
    public static long computeDigest(long request, long secret) {
        return Hashing.sha256()
                .newHasher()
                .putLong(request)
                .putLong(secret)
                .hash()
                .asLong();
    }
}
