package io.bulkhead.transport;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** The files of a credentials directory. Reading uses only the JDK, so that servers never load Bouncy Castle. */
public final class PemFiles {
    public static final String AUTHORITY = "ca.pem";
    public static final String CERTIFICATE = "cert.pem";
    public static final String KEY = "key.pem";
    /** A key whose signing request is outstanding. */
    public static final String NEXT_KEY = "next-key.pem";

    /** In a domain's replica: the certificate of its key from the domain's OpenFlow authority, and its chain to the earlier ones. */
    public static final String OPENFLOW_CERTIFICATE = "openflow-cert.pem";

    public static final String REVOCATIONS = "crl.pem";

    private PemFiles() {}

    public static X509Certificate readCertificate(Path file) throws IOException {
        return readChain(file).get(0);
    }

    static List<X509Certificate> readChain(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (chain.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return chain;
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a certificate: " + e.getMessage(), e);
        }
    }

    public static X509CRL readRevocations(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(input);
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a revocation list: " + e.getMessage(), e);
        }
    }

    static PrivateKey readKey(Path file) throws IOException {
        String body = Files.readString(file).replaceAll("-----[A-Z ]+-----", "");
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(body)));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(file + " is not a PKCS #8 EC key: " + e.getMessage(), e);
        }
    }

    static void write(Path file, String type, byte[] der) throws IOException {
        write(file, type, List.of(der));
    }

    static void write(Path file, String type, List<byte[]> objects) throws IOException {
        StringBuilder pem = new StringBuilder();
        for (byte[] der : objects) {
            String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
            pem.append("-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----\n");
        }
        PrivateFiles.write(file, pem.toString().getBytes(StandardCharsets.US_ASCII));
    }
}
