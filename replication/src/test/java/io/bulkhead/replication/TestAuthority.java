package io.bulkhead.replication;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import javax.net.ssl.SSLContext;

/** One certificate authority for all test groups, as in a deployment. */
final class TestAuthority {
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
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                identity.toKeyManagerFactory().getKeyManagers(),
                root.toTrustManagerFactory().getTrustManagers(),
                null);
        return context;
    }
}
