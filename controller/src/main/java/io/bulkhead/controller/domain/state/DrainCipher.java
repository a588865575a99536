package io.bulkhead.controller.domain.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.EncryptedDrain;
import io.bulkhead.protocol.SetDrain;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts drains, so that the parent can keep them without learning their elements. The keys derive from the inventory's
 * {@code leg_id_key}, which the parent lacks, and which survives the loss of the data directory.
 */
final class DrainCipher {
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;

    private final String domainId;
    private final RandomGenerator random;
    private final SecretKeySpec key;
    private final HashFunction elementHash;

    DrainCipher(DomainInventory inventory, RandomGenerator random) {
        domainId = inventory.getId();
        this.random = random;
        HashFunction derivation = Hashing.hmacSha256(Longs.toByteArray(inventory.getLegIdKey()));
        key = new SecretKeySpec(derivation.hashString("drain", UTF_8).asBytes(), "AES");
        elementHash = Hashing.hmacSha256(derivation.hashString("element", UTF_8).asBytes());
    }

    long hashElement(Element element) {
        return elementHash
                .hashString(element.getKindValue() + " " + element.getId(), UTF_8)
                .asLong();
    }

    EncryptedDrain encryptDrain(SetDrain change) {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        try {
            byte[] ciphertext = createCipher(Cipher.ENCRYPT_MODE, nonce).doFinal(change.toByteArray());
            return EncryptedDrain.newBuilder()
                    .setDomain(domainId)
                    .setElementHash(hashElement(change.getDrain().getElement()))
                    .setCiphertext(ByteString.copyFrom(nonce).concat(ByteString.copyFrom(ciphertext)))
                    .build();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not support AES-GCM", e);
        }
    }

    /** Returns null unless this domain encrypted {@code encrypted}. */
    @Nullable
    SetDrain decryptDrain(EncryptedDrain encrypted) {
        ByteString bytes = encrypted.getCiphertext();
        if (bytes.size() < NONCE_BYTES + TAG_BYTES) {
            return null;
        }
        try {
            SetDrain change = SetDrain.parseFrom(createCipher(
                            Cipher.DECRYPT_MODE, bytes.substring(0, NONCE_BYTES).toByteArray())
                    .doFinal(bytes.substring(NONCE_BYTES).toByteArray()));
            return hashElement(change.getDrain().getElement()) == encrypted.getElementHash() ? change : null;
        } catch (AEADBadTagException | InvalidProtocolBufferException e) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not support AES-GCM", e);
        }
    }

    private Cipher createCipher(int mode, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
        return cipher;
    }
}
