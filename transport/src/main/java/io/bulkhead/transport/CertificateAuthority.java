package io.bulkhead.transport;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CRLException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.function.Predicate;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509CRLHolder;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;

/**
 * The authority of a network, or that of one domain's OpenFlow connections. Its directory holds its key, its revocation
 * list and a copy of every certificate that it has issued.
 */
public final class CertificateAuthority {
    private static final X500Principal NETWORK_SUBJECT = new X500Principal("CN=Bulkhead authority");
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(2 * 365);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);
    private static final String ISSUED_DIRECTORY = "issued";

    /** The certificate that each authority of this directory gave its successor, newest first. */
    private static final String SUCCESSION_FILE = "succession.pem";

    private static final int MAX_SUCCESSION_LENGTH = 4;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A signed revocation list, and the {@code certificates} that it adds to the previous one. */
    public record Revocation(List<X509Certificate> certificates, X509CRLHolder list) {
        public void writeList(Path outputDirectory) throws IOException {
            PemFiles.write(outputDirectory.resolve(PemFiles.REVOCATIONS), "X509 CRL", list.getEncoded());
        }
    }

    private final Path directory;
    private final X509Certificate certificate;
    private final PrivateKey key;

    private CertificateAuthority(Path directory) throws IOException {
        this.directory = directory;
        this.certificate = PemFiles.readCertificate(directory.resolve(PemFiles.AUTHORITY));
        this.key = PemFiles.readKey(directory.resolve(PemFiles.KEY));
    }

    public static CertificateAuthority open(Path directory) throws IOException {
        return new CertificateAuthority(directory);
    }

    public static CertificateAuthority create(Path directory) throws IOException {
        return create(directory, NETWORK_SUBJECT);
    }

    /**
     * Replaces any authority in {@code directory}. That one first certifies its successor, so that a switch which still trusts
     * it accepts the successor's certificates too.
     */
    public static CertificateAuthority create(Path directory, X500Principal subject) throws IOException {
        KeyPair keyPair = SigningRequests.generateKeyPair();
        byte[] encoded = certifyAuthority(subject, keyPair.getPublic(), keyPair);
        if (Files.exists(directory.resolve(PemFiles.AUTHORITY))) {
            CertificateAuthority previous = new CertificateAuthority(directory);
            KeyPair previousKeys = new KeyPair(previous.certificate.getPublicKey(), previous.key);
            previous.writeChain(
                    directory.resolve(SUCCESSION_FILE), certifyAuthority(subject, keyPair.getPublic(), previousKeys));
        }
        PemFiles.write(
                directory.resolve(PemFiles.KEY),
                "PRIVATE KEY",
                keyPair.getPrivate().getEncoded());
        PemFiles.write(directory.resolve(PemFiles.AUTHORITY), "CERTIFICATE", encoded);
        PrivateFiles.createDirectories(directory.resolve(ISSUED_DIRECTORY));
        CertificateAuthority authority = new CertificateAuthority(directory);
        authority.commitRevocation(new Revocation(
                List.of(), authority.signRevocations(new JcaX509v2CRLBuilder(subject, Date.from(Instant.now())))));
        return authority;
    }

    /**
     * Writes a new key and all that {@link Credentials#load} needs to {@code outputDirectory}.
     *
     * @param hosts the names and IP addresses under which the holder serves HTTPS; empty for all but gateways
     */
    public void issueCredentials(Identity identity, List<String> hosts, Path outputDirectory) throws IOException {
        KeyPair keyPair = SigningRequests.generateKeyPair();
        PemFiles.write(
                outputDirectory.resolve(PemFiles.KEY),
                "PRIVATE KEY",
                keyPair.getPrivate().getEncoded());
        issueCertificate(identity, keyPair.getPublic(), hosts, outputDirectory);
    }

    /** As {@link #issueCredentials}, for a key that stays with its owner. */
    public void issueCertificate(Identity identity, PublicKey publicKey, List<String> hosts, Path outputDirectory)
            throws IOException {
        X509v3CertificateBuilder builder = startLeaf(createSerialNumber(), identity.toSubject(), publicKey);
        if (!hosts.isEmpty()) {
            GeneralName[] names =
                    hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        var issued = builder.build(SigningRequests.createSigner(key));
        String copyName = identity.name() + "." + issued.getSerialNumber().toString(16) + ".pem";
        PemFiles.write(directory.resolve(ISSUED_DIRECTORY).resolve(copyName), "CERTIFICATE", issued.getEncoded());
        writeCertificate(identity, issued.getEncoded(), outputDirectory);
    }

    /** Writes a certificate from {@link #listIssued} as {@link #issueCertificate} did. */
    public void copyIssued(X509Certificate issued, Path outputDirectory) throws IOException {
        try {
            writeCertificate(
                    Identity.fromSubject(issued.getSubjectX500Principal()), issued.getEncoded(), outputDirectory);
        } catch (CertificateEncodingException e) {
            throw new IOException("cannot encode the certificate of " + issued.getSubjectX500Principal(), e);
        }
    }

    public boolean isRevoked(X509Certificate issued) throws IOException {
        return PemFiles.readRevocations(directory.resolve(PemFiles.REVOCATIONS)).isRevoked(issued);
    }

    private void writeCertificate(Identity identity, byte[] encoded, Path outputDirectory) throws IOException {
        // A switch keeps trusting its domain's OpenFlow authority.
        if (identity.role() != Role.SWITCH || !Files.exists(outputDirectory.resolve(PemFiles.AUTHORITY))) {
            copyCertificate(outputDirectory);
        }
        copyRevocations(outputDirectory);
        PemFiles.write(outputDirectory.resolve(PemFiles.CERTIFICATE), "CERTIFICATE", encoded);
    }

    /** Certifies the key of {@code original} again. The serial number stays, so that one revocation covers both. */
    public void reissueCertificate(X509Certificate original, Path outputFile) throws IOException {
        var issued = startLeaf(original.getSerialNumber(), original.getSubjectX500Principal(), original.getPublicKey())
                .build(SigningRequests.createSigner(key));
        writeChain(outputFile, issued.getEncoded());
    }

    /** Returns a list that also has the issued certificates that match {@code selector}. Nothing is written yet. */
    public Revocation prepareRevocation(Predicate<X509Certificate> selector) throws IOException {
        X509CRL previous = PemFiles.readRevocations(directory.resolve(PemFiles.REVOCATIONS));
        Date now = Date.from(Instant.now());
        X509v2CRLBuilder builder = new JcaX509v2CRLBuilder(certificate.getSubjectX500Principal(), now);
        try {
            builder.addCRL(new JcaX509CRLHolder(previous));
        } catch (CRLException e) {
            throw new IOException("cannot encode the revocation list of " + directory, e);
        }
        List<X509Certificate> revoked = listIssued().stream()
                .filter(issued -> selector.test(issued) && !previous.isRevoked(issued))
                .toList();
        revoked.forEach(issued -> builder.addCRLEntry(issued.getSerialNumber(), now, CRLReason.unspecified));
        return new Revocation(revoked, signRevocations(builder));
    }

    public void commitRevocation(Revocation revocation) throws IOException {
        revocation.writeList(directory);
    }

    /** Returns every certificate that was ever issued. A later one has a higher serial number. */
    public List<X509Certificate> listIssued() throws IOException {
        List<X509Certificate> issued = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve(ISSUED_DIRECTORY), "*.pem")) {
            for (Path file : files) {
                issued.add(PemFiles.readCertificate(file));
            }
        }
        return issued;
    }

    public void copyRevocations(Path outputDirectory) throws IOException {
        copyFile(PemFiles.REVOCATIONS, outputDirectory);
    }

    public void copyCertificate(Path outputDirectory) throws IOException {
        copyFile(PemFiles.AUTHORITY, outputDirectory);
    }

    /** Writes {@code firstCertificate}, which this authority has issued, and the chain to the authorities before this one. */
    private void writeChain(Path file, byte[] firstCertificate) throws IOException {
        List<byte[]> chain = new ArrayList<>(List.of(firstCertificate));
        Path successionFile = directory.resolve(SUCCESSION_FILE);
        if (Files.exists(successionFile)) {
            try {
                for (X509Certificate link : PemFiles.readChain(successionFile)) {
                    chain.add(link.getEncoded());
                }
            } catch (CertificateEncodingException e) {
                throw new IOException("cannot encode a certificate of " + successionFile, e);
            }
        }
        PemFiles.write(file, "CERTIFICATE", chain.subList(0, Math.min(chain.size(), 1 + MAX_SUCCESSION_LENGTH)));
    }

    /** The issuer has the subject's name, so the certificate does not count toward the path length of 0. */
    private static byte[] certifyAuthority(X500Principal subject, PublicKey subjectKey, KeyPair issuerKeys)
            throws IOException {
        return startCertificate(
                        subject, createSerialNumber(), subject, subjectKey, issuerKeys.getPublic(), AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
                .build(SigningRequests.createSigner(issuerKeys.getPrivate()))
                .getEncoded();
    }

    private X509v3CertificateBuilder startLeaf(BigInteger serialNumber, X500Principal subject, PublicKey publicKey)
            throws IOException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return startCertificate(
                        certificate.getSubjectX500Principal(),
                        serialNumber,
                        subject,
                        publicKey,
                        certificate.getPublicKey(),
                        CERTIFICATE_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    }

    private void copyFile(String name, Path outputDirectory) throws IOException {
        PrivateFiles.write(outputDirectory.resolve(name), Files.readAllBytes(directory.resolve(name)));
    }

    private X509CRLHolder signRevocations(X509v2CRLBuilder builder) throws IOException {
        return builder.build(SigningRequests.createSigner(key));
    }

    private static BigInteger createSerialNumber() {
        return BigInteger.valueOf(Instant.now().toEpochMilli()).shiftLeft(64).or(new BigInteger(64, RANDOM));
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Principal issuer,
            BigInteger serialNumber,
            X500Principal subject,
            PublicKey subjectKey,
            PublicKey issuerKey,
            Duration validity)
            throws IOException {
        Instant now = Instant.now();
        BcX509ExtensionUtils extensions = new BcX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serialNumber,
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        subjectKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        extensions.createSubjectKeyIdentifier(
                                SubjectPublicKeyInfo.getInstance(subjectKey.getEncoded())))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(
                                SubjectPublicKeyInfo.getInstance(issuerKey.getEncoded())));
    }

    private static GeneralName toGeneralName(String host) {
        boolean isIpAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(isIpAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }
}
