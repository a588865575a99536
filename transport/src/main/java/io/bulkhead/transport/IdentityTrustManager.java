package io.bulkhead.transport;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Accepts a peer by its identity. Its address proves nothing, so host names are not compared. */
final class IdentityTrustManager extends X509ExtendedTrustManager implements ResumableX509ExtendedTrustManager {
    private final Supplier<KeyMaterial> material;
    private final OpenSessions sessions;
    private final Predicate<Identity> isAllowed;

    IdentityTrustManager(Supplier<KeyMaterial> material, OpenSessions sessions, Predicate<Identity> isAllowed) {
        this.material = material;
        this.sessions = sessions;
        this.isAllowed = isAllowed;
    }

    private void checkPeer(X509Certificate[] chain) throws CertificateException {
        Identity peer = material.get().authenticate(List.of(chain));
        if (!isAllowed.test(peer)) {
            throw new CertificateException("peer " + peer + " is not allowed on this connection");
        }
    }

    private void checkPeer(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        // Tracked first, so that a concurrent revocation either finds the engine or fails the check.
        sessions.addEngine(engine, chain[0]);
        checkPeer(chain);
    }

    private void checkPeer(X509Certificate[] chain, Socket socket) throws CertificateException {
        sessions.addSocket(socket, chain[0]);
        checkPeer(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkPeer(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkPeer(chain, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkPeer(chain, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkPeer(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkPeer(chain, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkPeer(chain, engine);
    }

    @Override
    public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        checkPeer(chain, engine);
    }

    @Override
    public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        checkPeer(chain, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[] {material.get().authority()};
    }
}
