package io.bulkhead.replication;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.security.Provider;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.conscrypt.Conscrypt;

/** One certificate authority for all test groups, as in a deployment. */
final class TestAuthority {
    private static final Provider PROVIDER =
            Conscrypt.newProviderBuilder().provideTrustManager(true).build();

    private final X509Bundle root;

    TestAuthority() throws Exception {
        root = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    SSLContext createContext(String commonName) throws Exception {
        X509Bundle identity =
                new CertificateBuilder().subject("CN=" + commonName).buildIssuedBy(root);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX", PROVIDER);
        trust.init(root.toKeyStore(new char[0]));
        SSLContext context = SSLContext.getInstance("TLS", PROVIDER);
        context.init(identity.toKeyManagerFactory().getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
