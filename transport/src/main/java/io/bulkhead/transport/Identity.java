package io.bulkhead.transport;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * The subject of a certificate: {@code CN=name,OU=group,O=role}.
 *
 * @param group {@link #PARENT_GROUP} or a domain ID; gateways belong to the parent group
 * @param name the name of the process
 */
public record Identity(Role role, String group, String name) {
    public static final String PARENT_GROUP = "parent";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
    private static final Pattern SUBJECT = Pattern.compile("CN=([^,]+),OU=([^,]+),O=([a-z]+)");

    public Identity {
        for (String part : List.of(group, name)) {
            if (!NAME.matcher(part).matches()) {
                throw new IllegalArgumentException("group or name '" + part + "' does not match " + NAME);
            }
        }
    }

    /** Returns the identity of the peer of a completed handshake. */
    public static Identity fromPeer(SSLSession session) throws SSLPeerUnverifiedException {
        return fromSubject(((X509Certificate) session.getPeerCertificates()[0]).getSubjectX500Principal());
    }

    public static Identity fromSubject(X500Principal subject) {
        Matcher matcher = SUBJECT.matcher(subject.getName());
        if (!matcher.matches()) {
            throw new IllegalArgumentException("subject '" + subject + "' is not CN=name,OU=group,O=role");
        }
        return new Identity(
                Role.valueOf(matcher.group(3).toUpperCase(Locale.ROOT)), matcher.group(2), matcher.group(1));
    }

    public X500Principal toSubject() {
        return new X500Principal(toString());
    }

    public boolean isControllerOf(String groupId) {
        return role == Role.CONTROLLER && group.equals(groupId);
    }

    public boolean isSwitchOf(String domainId) {
        return role == Role.SWITCH && group.equals(domainId);
    }

    public boolean isAdministratorOf(String groupId) {
        return role == Role.ADMINISTRATOR && group.equals(groupId);
    }

    /** Returns the party that answers for this peer: a controller's group, and otherwise the process itself. */
    public String getPeerName() {
        return role == Role.CONTROLLER ? group : name;
    }

    @Override
    public String toString() {
        return "CN=" + name + ",OU=" + group + ",O=" + role.name().toLowerCase(Locale.ROOT);
    }
}
