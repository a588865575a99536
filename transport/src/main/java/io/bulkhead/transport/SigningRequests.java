package io.bulkhead.transport;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.ECGenParameterSpec;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.pkcs.PKCS10CertificationRequest;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequest;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequestBuilder;

/** PKCS #10 requests, with which a party gets a certificate for a key that it never discloses. */
public final class SigningRequests {
    /** The content of a request whose signature is valid. */
    public record Request(Identity identity, PublicKey publicKey) {}

    private SigningRequests() {}

    /** Generates a key in {@code keyFile}, and the request for it in {@code requestFile}. */
    public static void create(Identity identity, Path keyFile, Path requestFile) throws IOException {
        KeyPair keyPair = generateKeyPair();
        PKCS10CertificationRequest request = new JcaPKCS10CertificationRequestBuilder(
                        identity.toSubject(), keyPair.getPublic())
                .build(createSigner(keyPair.getPrivate()));
        PemFiles.write(keyFile, "PRIVATE KEY", keyPair.getPrivate().getEncoded());
        PemFiles.write(requestFile, "CERTIFICATE REQUEST", request.getEncoded());
    }

    public static Request read(Path file) throws IOException {
        try (Reader reader = Files.newBufferedReader(file);
                PEMParser parser = new PEMParser(reader)) {
            if (!(parser.readObject() instanceof PKCS10CertificationRequest request)) {
                throw new IOException(file + " is not a signing request");
            }
            PublicKey key = new JcaPKCS10CertificationRequest(request).getPublicKey();
            if (!request.isSignatureValid(new JcaContentVerifierProviderBuilder().build(key))) {
                throw new IOException(file + " is not signed with the key that it names");
            }
            return new Request(
                    Identity.fromSubject(new X500Principal(request.getSubject().getEncoded())), key);
        } catch (GeneralSecurityException | OperatorCreationException | PKCSException e) {
            throw new IOException(file + " is not a valid signing request: " + e.getMessage(), e);
        }
    }

    static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not support curve secp256r1", e);
        }
    }

    static ContentSigner createSigner(PrivateKey key) {
        try {
            return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
        } catch (OperatorCreationException e) {
            throw new IllegalStateException("the JDK does not support SHA256withECDSA", e);
        }
    }
}
