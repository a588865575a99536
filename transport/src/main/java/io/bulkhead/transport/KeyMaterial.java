package io.bulkhead.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;

/**
 * One consistent reading of a credentials directory.
 *
 * @param openFlowChain what switches are shown; only {@code certificate} if the directory has no other
 */
record KeyMaterial(
        X509Certificate authority,
        X509CRL revocations,
        X509Certificate certificate,
        List<X509Certificate> openFlowChain,
        PrivateKey key) {
    static KeyMaterial read(Path directory) throws IOException {
        X509Certificate certificate = PemFiles.readCertificate(directory.resolve(PemFiles.CERTIFICATE));
        Path openFlowFile = directory.resolve(PemFiles.OPENFLOW_CERTIFICATE);
        KeyMaterial material = new KeyMaterial(
                PemFiles.readCertificate(directory.resolve(PemFiles.AUTHORITY)),
                PemFiles.readRevocations(directory.resolve(PemFiles.REVOCATIONS)),
                certificate,
                Files.exists(openFlowFile) ? PemFiles.readChain(openFlowFile) : List.of(certificate),
                PemFiles.readKey(directory.resolve(PemFiles.KEY)));
        try {
            // The authority that a switch trusts is not the one that issued its certificate and the revocation list.
            if (material.getIdentity().role() != Role.SWITCH) {
                material.revocations.verify(material.authority.getPublicKey());
                certificate.verify(material.authority.getPublicKey());
            }
            if (!material.openFlowChain.get(0).getPublicKey().equals(certificate.getPublicKey())) {
                throw new CertificateException(
                        PemFiles.OPENFLOW_CERTIFICATE + " is not for the key of " + PemFiles.CERTIFICATE);
            }
            material.checkKey();
        } catch (GeneralSecurityException e) {
            throw new IOException("the files in " + directory + " do not belong together: " + e.getMessage(), e);
        }
        return material;
    }

    KeyMaterial withRevocations(X509CRL list) {
        return new KeyMaterial(authority, list, certificate, openFlowChain, key);
    }

    Identity getIdentity() {
        return Identity.fromSubject(certificate.getSubjectX500Principal());
    }

    /** Ignores the issuer, since an OpenFlow certificate has the serial number of its original. */
    boolean isRevoked(X509Certificate peer) {
        return revocations.getRevokedCertificate(peer.getSerialNumber()) != null;
    }

    /** Returns the identity of the holder of {@code chain} if the authority issued it, and it is neither expired nor revoked. */
    Identity authenticate(List<X509Certificate> chain) throws CertificateException {
        X509Certificate peer = chain.get(0);
        if (isRevoked(peer)) {
            throw new CertificateException("certificate " + peer.getSubjectX500Principal() + " is revoked");
        }
        try {
            PKIXParameters parameters = new PKIXParameters(Set.of(new TrustAnchor(authority, null)));
            // The JDK's own check rejects every peer once the list is old, and this list changes only on a revocation.
            parameters.setRevocationEnabled(false);
            parameters.setSigProvider(DigestSigner.PROVIDER.getName());
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(selectPath(chain)), parameters);
            return Identity.fromSubject(peer.getSubjectX500Principal());
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new CertificateException(
                    "certificate " + peer.getSubjectX500Principal() + " is invalid: " + e.getMessage(), e);
        }
    }

    /** A switch may trust an earlier OpenFlow authority, which has certified its successor. No other authority has. */
    private List<X509Certificate> selectPath(List<X509Certificate> chain) {
        int authorityIndex =
                chain.stream().map(X509Certificate::getPublicKey).toList().indexOf(authority.getPublicKey());
        return chain.subList(
                0, getIdentity().role() != Role.SWITCH ? 1 : authorityIndex > 0 ? authorityIndex : chain.size());
    }

    /** Detects a rotation that has replaced only one of the key and the certificate so far. */
    private void checkKey() throws GeneralSecurityException {
        Signature signature = Signature.getInstance("SHA256withECDSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new CertificateException(PemFiles.KEY + " is not the key of " + PemFiles.CERTIFICATE);
        }
    }
}
