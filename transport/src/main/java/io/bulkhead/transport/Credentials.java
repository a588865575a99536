package io.bulkhead.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.conscrypt.Conscrypt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The key, certificate, authority and revocation list of one process, reloaded when their files change. Every
 * context and manager made here follows a rotation, and a revocation also ends the sessions that are already open.
 * Thread-safe.
 */
public final class Credentials implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final long RELOAD_INTERVAL_MS = 2_000;

    /** Covers the reload of the other processes, and a switch's reconnection. */
    private static final long REVOCATION_SETTLING_NS = TimeUnit.SECONDS.toNanos(4);

    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};
    private static final ScheduledExecutorService RELOADER =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("credentials", true));

    private final Path directory;
    private final X509ExtendedKeyManager keyManager;
    private final OpenSessions sessions = new OpenSessions();
    private final Future<?> reloadTask;
    private volatile KeyMaterial material;
    private volatile long settledNs = System.nanoTime();
    private List<FileTime> modificationTimes;
    private String lastFailure = "";

    private Credentials(Path directory) throws IOException {
        this.directory = directory;
        this.modificationTimes = readModificationTimes(directory);
        this.material = KeyMaterial.read(directory);
        this.keyManager = new CurrentKeyManager(this::getMaterial, current -> List.of(current.certificate()));
        this.reloadTask = RELOADER.scheduleWithFixedDelay(
                this::reloadIfModified, RELOAD_INTERVAL_MS, RELOAD_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Reads the {@link PemFiles} of {@code directory}, and watches them until {@link #close}. */
    public static Credentials load(Path directory) throws IOException {
        return new Credentials(directory);
    }

    public Identity getIdentity() {
        return material.getIdentity();
    }

    public X509Certificate getCertificate() {
        return material.certificate();
    }

    public Instant getExpiryTime() {
        return material.certificate().getNotAfter().toInstant();
    }

    /** Returns whether the revocation list is so new that peers may still be reconnecting because of it. */
    public boolean isRevocationRecent() {
        return System.nanoTime() - settledNs < 0;
    }

    public X509ExtendedKeyManager getKeyManager() {
        return keyManager;
    }

    /** Returns a manager that accepts only valid certificates whose identity passes {@code isAllowed}. */
    public X509ExtendedTrustManager createTrustManager(Predicate<Identity> isAllowed) {
        return new IdentityTrustManager(this::getMaterial, sessions, isAllowed);
    }

    /** Returns a BoringSSL context for mutual TLS with the clients of a {@link MessageProtocol} that pass {@code isAllowed}. */
    public SslContext createServerContext(Predicate<Identity> isAllowed) throws SSLException {
        return buildContext(
                ProtocolVersion.offer(SslContextBuilder.forServer(keyManager).clientAuth(ClientAuth.REQUIRE)),
                isAllowed);
    }

    /** Returns whether the domain's own authority has certified this replica for its switches. */
    public boolean hasOpenFlowCertificate() {
        KeyMaterial current = material;
        return !current.openFlowChain().equals(List.of(current.certificate()));
    }

    public X509ExtendedKeyManager createOpenFlowKeyManager() {
        return new CurrentKeyManager(this::getMaterial, KeyMaterial::openFlowChain);
    }

    /** Returns a BoringSSL context for mutual TLS with the switches of this replica's domain. */
    public SslContext createOpenFlowContext() throws SSLException {
        return buildContext(
                SslContextBuilder.forServer(createOpenFlowKeyManager()).clientAuth(ClientAuth.REQUIRE),
                peer -> peer.isSwitchOf(getIdentity().group()));
    }

    /** Returns a BoringSSL context for mutual TLS with the servers that pass {@code isAllowed}. */
    public SslContext createClientContext(Predicate<Identity> isAllowed) throws SSLException {
        return buildContext(startClientContext(), isAllowed);
    }

    /** As {@link #createClientContext}, for a {@link MessageProtocol}. */
    SslContext createMessageClientContext(Predicate<Identity> isAllowed) throws SSLException {
        return buildContext(ProtocolVersion.offer(startClientContext()), isAllowed);
    }

    private SslContextBuilder startClientContext() {
        return SslContextBuilder.forClient().keyManager(keyManager).endpointIdentificationAlgorithm(null);
    }

    /**
     * Returns a context for mutual TLS on blocking sockets, as client or server, with the peers that pass
     * {@code isAllowed}. It uses BoringSSL too, since the JDK's AES-GCM takes 15 to 50 ms per MB until it is compiled.
     */
    public SSLContext createJdkContext(Predicate<Identity> isAllowed) throws SSLException {
        SSLContext context = buildJdkContext(Conscrypt.newProvider(), createTrustManager(isAllowed));
        // A session is resumed without asking the trust manager, which would admit a revoked peer.
        context.getServerSessionContext().setSessionTimeout(1);
        context.getClientSessionContext().setSessionTimeout(1);
        return context;
    }

    @Override
    public void close() {
        reloadTask.cancel(false);
    }

    KeyMaterial getMaterial() {
        return material;
    }

    private SslContext buildContext(SslContextBuilder builder, Predicate<Identity> isAllowed) throws SSLException {
        SslContext context = builder.sslProvider(SslProvider.OPENSSL)
                .protocols(PROTOCOLS)
                .trustManager(createTrustManager(isAllowed))
                .build();
        return new DelegatingSslContext(context) {
            @Override
            protected void initEngine(SSLEngine engine) {}

            @Override
            protected void initHandler(SslHandler handler) {
                sessions.addHandler(handler);
            }
        };
    }

    private SSLContext buildJdkContext(Provider provider, TrustManager... trustManagers) throws SSLException {
        try {
            SSLContext context = SSLContext.getInstance("TLS", provider);
            context.init(new KeyManager[] {keyManager}, trustManagers, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new SSLException("cannot create a TLS context from " + directory, e);
        }
    }

    private void reloadIfModified() {
        try {
            List<FileTime> times = readModificationTimes(directory);
            if (times.equals(modificationTimes)) {
                return;
            }
            KeyMaterial reloaded = KeyMaterial.read(directory);
            if (!reloaded.getIdentity().equals(getIdentity())) {
                throw new IOException("the certificate names " + reloaded.getIdentity() + ", not " + getIdentity());
            }
            if (RevocationLists.supersedes(material.revocations(), reloaded.revocations())) {
                LOG.warn(
                        "Keeping the previous revocation list, because {} is older; replace it before a restart",
                        directory.resolve(PemFiles.REVOCATIONS));
                reloaded = reloaded.withRevocations(material.revocations());
            }
            if (!reloaded.revocations().equals(material.revocations())) {
                settledNs = System.nanoTime() + REVOCATION_SETTLING_NS;
            }
            material = reloaded;
            modificationTimes = times;
            lastFailure = "";
            LOG.info("Reloaded the credentials in {}", directory);
            sessions.closeRevoked(reloaded);
        } catch (IOException | RuntimeException e) {
            if (!e.toString().equals(lastFailure)) {
                lastFailure = e.toString();
                LOG.warn(
                        "Keeping the previous credentials, and retrying every {} ms: {}",
                        RELOAD_INTERVAL_MS,
                        lastFailure);
            }
        }
    }

    private static List<FileTime> readModificationTimes(Path directory) throws IOException {
        List<FileTime> times = new ArrayList<>();
        for (String name : List.of(PemFiles.AUTHORITY, PemFiles.REVOCATIONS, PemFiles.CERTIFICATE, PemFiles.KEY)) {
            times.add(Files.getLastModifiedTime(directory.resolve(name)));
        }
        Path openFlowFile = directory.resolve(PemFiles.OPENFLOW_CERTIFICATE);
        if (Files.exists(openFlowFile)) {
            times.add(Files.getLastModifiedTime(openFlowFile));
        }
        return times;
    }
}
