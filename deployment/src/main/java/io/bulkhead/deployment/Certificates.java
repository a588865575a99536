package io.bulkhead.deployment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.bulkhead.transport.CertificateAuthority;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PemFiles;
import io.bulkhead.transport.PrivateFiles;
import io.bulkhead.transport.RevocationLists;
import io.bulkhead.transport.Role;
import io.bulkhead.transport.SigningRequests;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.PublicKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Rotation, revocation and signing in one deployment. A running process reloads its files within 2 s. */
public record Certificates(Deployment deployment) {
    public X509Certificate readCertificate(String process) throws IOException {
        return PemFiles.readCertificate(getDirectory(process).resolve(PemFiles.CERTIFICATE));
    }

    public Identity readIdentity(String process) throws IOException {
        return getIdentity(readCertificate(process));
    }

    public boolean isRevoked(String process) throws IOException {
        return PemFiles.readRevocations(getDirectory(process).resolve(PemFiles.REVOCATIONS))
                .isRevoked(readCertificate(process));
    }

    /**
     * Gives {@code process} a new key and certificate or, in an external domain, a new key and a signing request. The
     * previous certificate stays valid until it is revoked.
     *
     * @return the credentials directory or the request file
     */
    public Path rotate(String process) throws IOException {
        return rotate(process, List.of());
    }

    /** As {@link #rotate(String)}, for a process that moves. A gateway's certificate names its hosts, and gains {@code newHosts}. */
    Path rotate(String process, List<String> newHosts) throws IOException {
        X509Certificate previous = readCertificate(process);
        Path directory = getDirectory(process);
        if (deployment.isExternal()) {
            deleteAnsweredRequests();
            Path requestFile = deployment.getRequestFile(process);
            SigningRequests.create(getIdentity(previous), directory.resolve(PemFiles.NEXT_KEY), requestFile);
            return requestFile;
        }
        Set<String> hosts = new LinkedHashSet<>(getHosts(previous));
        if (!hosts.isEmpty()) {
            hosts.addAll(newHosts);
        }
        deployment.openAuthority().issueCredentials(getIdentity(previous), List.copyOf(hosts), directory);
        certifyForSwitches(process);
        return directory;
    }

    /**
     * Revokes every certificate of the process or group called {@code name}, and returns their identities. It replaces the
     * authorities that {@link #listAffectedAuthorities} returns for them.
     */
    public List<Identity> revoke(String name) throws IOException {
        return revokeMatching(issued -> getIdentity(issued).name().equals(name)
                || getIdentity(issued).group().equals(name));
    }

    void revokeProcesses(Set<String> names) throws IOException {
        revokeMatching(issued -> names.contains(getIdentity(issued).name()));
    }

    /** Returns the OpenFlow authorities that have certified any of {@code identities}. */
    public List<OpenFlowAuthority> listAffectedAuthorities(List<Identity> identities) {
        return identities.stream()
                .filter(identity -> identity.role() == Role.CONTROLLER)
                .map(identity -> new OpenFlowAuthority(deployment, identity.group()))
                .distinct()
                .filter(OpenFlowAuthority::exists)
                .toList();
    }

    /** As {@link #revoke}, for each certificate whose holder has been issued a later one. */
    public List<Identity> revokeSuperseded() throws IOException {
        Map<Identity, BigInteger> latestSerialNumbers = new HashMap<>();
        for (X509Certificate issued : deployment.openAuthority().listIssued()) {
            latestSerialNumbers.merge(getIdentity(issued), issued.getSerialNumber(), BigInteger::max);
        }
        CertificateAuthority.Revocation revocation = deployment
                .openAuthority()
                .prepareRevocation(issued -> !latestSerialNumbers.containsValue(issued.getSerialNumber()));
        for (Identity identity : listIdentities(revocation)) {
            Path keyFile = getDirectory(identity.name()).resolve(PemFiles.KEY);
            if (identity.role() == Role.SWITCH && Files.exists(keyFile)) {
                // Open vSwitch ignores a new certificate that arrived after its key, until the key's file changes
                // again.
                PrivateFiles.write(keyFile, (Files.readString(keyFile) + "\n").getBytes(US_ASCII));
            }
        }
        return applyRevocation(revocation);
    }

    /**
     * Signs the requests of an external domain, all or none. The output has the layout of that domain's deployment.
     * A key is signed once, since a second certificate would supersede the installed one: a repeat gets the first again.
     *
     * @return the identities that were signed
     */
    public List<Identity> sign(String domain, List<Path> requestFiles, Path outputDirectory) throws IOException {
        if (!Files.exists(deployment.getBoundaryFile(domain))) {
            throw new IOException(domain + " is not an external domain of " + deployment.root());
        }
        CertificateAuthority authority = deployment.openAuthority();
        Map<PublicKey, X509Certificate> issuedByKey = new HashMap<>();
        authority.listIssued().stream()
                .sorted(Comparator.comparing(X509Certificate::getSerialNumber))
                .forEach(issued -> issuedByKey.put(issued.getPublicKey(), issued));
        Set<SigningRequests.Request> requests = new LinkedHashSet<>();
        for (Path file : requestFiles) {
            if (file.toString().endsWith(Deployment.CONTRACT_SUFFIX)) {
                continue;
            }
            SigningRequests.Request request = SigningRequests.read(file);
            if (!listIdentities(domain).contains(request.identity())) {
                throw new IOException(file + " requests " + request.identity() + ", which is no process of " + domain);
            }
            X509Certificate issued = issuedByKey.get(request.publicKey());
            if (issued != null
                    && (!getIdentity(issued).equals(request.identity())
                            || authority.isRevoked(issued)
                            || issued.getNotAfter().toInstant().isBefore(Instant.now()))) {
                throw new IOException(
                        file
                                + " has a key whose certificate is revoked, has expired or names another process; the domain must run 'certificate rotate' for a new one");
            }
            requests.add(request);
        }
        for (SigningRequests.Request request : requests) {
            ProcessDirectory output = new Deployment(outputDirectory)
                    .getProcess(request.identity().name());
            X509Certificate issued = issuedByKey.get(request.publicKey());
            if (issued == null) {
                authority.issueCertificate(
                        request.identity(), request.publicKey(), List.of(), output.getCredentialsDirectory());
            } else {
                authority.copyIssued(issued, output.getCredentialsDirectory());
            }
        }
        return requests.stream().map(SigningRequests.Request::identity).toList();
    }

    /**
     * Installs the output of {@link #sign} in an external domain, and returns the names of its processes. The utility's revocation
     * of the previous keys cannot reach this domain's switches, so a new key of a replica replaces their authority.
     */
    public List<String> install(Path signedDirectory) throws IOException {
        Deployment signed = Deployment.open(signedDirectory);
        List<String> processes = listAnsweredRequests(signed);
        List<Identity> superseded = new ArrayList<>();
        for (String process : processes) {
            if (Files.exists(getDirectory(process).resolve(PemFiles.CERTIFICATE))) {
                superseded.add(readIdentity(process));
            }
            Path source = signed.getProcess(process).getCredentialsDirectory();
            Path directory = getDirectory(process);
            Role role = SigningRequests.read(deployment.getRequestFile(process))
                    .identity()
                    .role();
            installRevocations(source, directory);
            for (String name : List.of(PemFiles.AUTHORITY, PemFiles.CERTIFICATE)) {
                // The switches trust the domain's OpenFlow authority instead.
                if (!name.equals(PemFiles.AUTHORITY) || role != Role.SWITCH || !Files.exists(directory.resolve(name))) {
                    PrivateFiles.write(directory.resolve(name), Files.readAllBytes(source.resolve(name)));
                }
            }
            certifyForSwitches(process);
        }
        replaceAuthorities(superseded);
        // This ends a request, so it comes last: the repeat of an interrupted command then does all of the above.
        for (String process : processes) {
            Path directory = getDirectory(process);
            Files.move(
                    directory.resolve(PemFiles.NEXT_KEY),
                    directory.resolve(PemFiles.KEY),
                    StandardCopyOption.ATOMIC_MOVE);
        }
        return processes;
    }

    /**
     * The list in {@code source} may predate a revocation that some process has, or bring one that the others lack. So
     * {@code target}, and each process with an older list of the same authority, gets the latest.
     */
    private void installRevocations(Path source, Path target) throws IOException {
        X509Certificate authority = PemFiles.readCertificate(source.resolve(PemFiles.AUTHORITY));
        Path latestFile = source.resolve(PemFiles.REVOCATIONS);
        X509CRL latest = PemFiles.readRevocations(latestFile);
        Map<Path, X509CRL> lists = new LinkedHashMap<>();
        for (String process : deployment.listProcessNames()) {
            Path file = getDirectory(process).resolve(PemFiles.REVOCATIONS);
            X509CRL list = Files.exists(file) ? PemFiles.readRevocations(file) : null;
            if (list != null && RevocationLists.isSignedBy(list, authority)) {
                lists.put(file, list);
                if (RevocationLists.supersedes(list, latest)) {
                    latestFile = file;
                    latest = list;
                }
            }
        }
        byte[] content = Files.readAllBytes(latestFile);
        PrivateFiles.write(target.resolve(PemFiles.REVOCATIONS), content);
        for (Map.Entry<Path, X509CRL> entry : lists.entrySet()) {
            if (RevocationLists.supersedes(latest, entry.getValue())) {
                PrivateFiles.write(entry.getKey(), content);
            }
        }
    }

    /** Skips the certificates that an earlier {@link #sign} has left in {@code signed}. */
    private List<String> listAnsweredRequests(Deployment signed) throws IOException {
        List<String> processes = new ArrayList<>();
        for (String process : signed.listProcessNames()) {
            X509Certificate certificate = new Certificates(signed).readCertificate(process);
            Path requestFile = deployment.getRequestFile(process);
            boolean isOutstanding = Files.exists(getDirectory(process).resolve(PemFiles.NEXT_KEY));
            if (isOutstanding
                    && certificate
                            .getPublicKey()
                            .equals(SigningRequests.read(requestFile).publicKey())) {
                processes.add(process);
            } else if (!Files.exists(getDirectory(process).resolve(PemFiles.CERTIFICATE))
                    || certificate
                                    .getSerialNumber()
                                    .compareTo(readCertificate(process).getSerialNumber())
                            > 0) {
                throw new IOException(
                        isOutstanding
                                ? signed.getProcess(process)
                                                .getCredentialsDirectory()
                                                .resolve(PemFiles.CERTIFICATE) + " does not answer " + requestFile
                                : process + " has no outstanding signing request in " + deployment.root());
            }
        }
        if (processes.isEmpty()) {
            throw new IOException(signed.root() + " answers no outstanding signing request in " + deployment.root());
        }
        return processes;
    }

    /** The utility signs all requests or none, and refuses one whose certificate it has revoked since. */
    private void deleteAnsweredRequests() throws IOException {
        for (String process : deployment.listProcessNames()) {
            if (!Files.exists(getDirectory(process).resolve(PemFiles.NEXT_KEY))) {
                Files.deleteIfExists(deployment.getRequestFile(process));
            }
        }
    }

    private List<Identity> revokeMatching(Predicate<X509Certificate> selector) throws IOException {
        return applyRevocation(deployment.openAuthority().prepareRevocation(selector));
    }

    /** The authority's own list changes last, so that the repeat of an interrupted command finds the same certificates. */
    private List<Identity> applyRevocation(CertificateAuthority.Revocation revocation) throws IOException {
        for (String process : deployment.listProcessNames()) {
            revocation.writeList(getDirectory(process));
        }
        List<Identity> identities = listIdentities(revocation);
        replaceAuthorities(identities);
        deployment.openAuthority().commitRevocation(revocation);
        return identities;
    }

    private static List<Identity> listIdentities(CertificateAuthority.Revocation revocation) {
        return revocation.certificates().stream().map(Certificates::getIdentity).toList();
    }

    private void replaceAuthorities(List<Identity> identities) throws IOException {
        for (OpenFlowAuthority authority : listAffectedAuthorities(identities)) {
            authority.replaceAuthority();
        }
    }

    private void certifyForSwitches(String process) throws IOException {
        new OpenFlowAuthority(deployment, readIdentity(process).group()).certifyReplica(process);
    }

    private Path getDirectory(String process) {
        return deployment.getProcess(process).getCredentialsDirectory();
    }

    private static List<Identity> listIdentities(String domain) {
        List<Identity> identities = new ArrayList<>();
        ProcessNames.getReplicaNames(domain)
                .forEach(name -> identities.add(new Identity(Role.CONTROLLER, domain, name)));
        identities.add(new Identity(Role.SWITCH, domain, ProcessNames.getSwitchesName(domain)));
        identities.add(new Identity(Role.ADMINISTRATOR, domain, ProcessNames.getAdministratorName(domain)));
        return identities;
    }

    private static Identity getIdentity(X509Certificate certificate) {
        return Identity.fromSubject(certificate.getSubjectX500Principal());
    }

    private static List<String> getHosts(X509Certificate certificate) throws IOException {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream().map(name -> (String) name.get(1)).toList();
        } catch (CertificateParsingException e) {
            throw new IOException("cannot read the host names of " + certificate.getSubjectX500Principal(), e);
        }
    }
}
