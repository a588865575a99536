package io.bulkhead.gateway.http;

import io.bulkhead.transport.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The rules for a gateway's connections to its operator's other services. */
public final class ServiceClients {
    private ServiceClients() {}

    /** Only such a host may be reached without TLS. A name could resolve to another machine. */
    public static boolean isLoopback(URI uri) {
        return "127.0.0.1".equals(uri.getHost()) || "[::1]".equals(uri.getHost());
    }

    /** Trusts the authorities in {@code caFile}, or the JVM's if that is empty. A server may ask for the gateway's certificate. */
    public static SSLContext createTlsContext(Path directory, String caFile, Credentials credentials)
            throws IOException {
        try {
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(caFile.isEmpty() ? null : readAuthorities(directory.resolve(caFile)));
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {credentials.getKeyManager()}, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("ca_file '" + caFile + "': " + e.getMessage(), e);
        }
    }

    private static KeyStore readAuthorities(Path file) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream input = Files.newInputStream(file)) {
            for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry(Integer.toString(store.size()), certificate);
            }
        }
        if (store.size() == 0) {
            throw new IOException(file + " has no certificate");
        }
        return store;
    }
}
