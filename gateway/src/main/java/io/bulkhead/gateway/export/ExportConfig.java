package io.bulkhead.gateway.export;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.bulkhead.gateway.http.ServiceClients;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.protocol.ReadExport;
import io.bulkhead.transport.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;

/**
 * One destination in a gateway's {@code exports.json}. {@code url} and {@code authorization} may be secrets, so no
 * message has them.
 *
 * @param records {@code alarms}, {@code audit}, or both, which is the default
 * @param caFile relative to the gateway's directory; empty for the JVM's authorities
 * @param authorization the value of a webhook's header of that name
 */
record ExportConfig(
        String name,
        String url,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<ReadExport.Log> records,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String caFile,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String authorization) {
    record File(List<ExportConfig> exports) {
        File {
            if (exports.stream().map(ExportConfig::name).distinct().count() < exports.size()) {
                throw new IllegalArgumentException("two exports have the same name");
            }
        }
    }

    ExportConfig {
        FlowSpecs.validateId("name", name);
        URI uri = parseUrl(url);
        boolean isEncrypted = uri.getScheme().equals("https") || uri.getScheme().equals("syslog+tls");
        if (!isEncrypted && !ServiceClients.isLoopback(uri)) {
            throw new IllegalArgumentException(
                    "url must use https or syslog+tls, unless its host is 127.0.0.1 or [::1]");
        }
        if (!authorization.matches("[ -~]*") || (!authorization.isEmpty() && isSyslog(uri))) {
            throw new IllegalArgumentException("authorization must be printable ASCII, and applies only to a webhook");
        }
        if (records.contains(ReadExport.Log.UNRECOGNIZED)) {
            throw new IllegalArgumentException("records must list alarms, audit or both");
        }
        records = records.isEmpty()
                ? List.of(ReadExport.Log.ALARMS, ReadExport.Log.AUDIT)
                : records.stream().distinct().toList();
    }

    Destination createDestination(Path directory, Credentials credentials, String gatewayName) throws IOException {
        URI uri = parseUrl(url);
        // Also checks the authorities of a syslog server at the start.
        SSLContext tls = ServiceClients.createTlsContext(directory, caFile, credentials);
        return isSyslog(uri)
                ? new SyslogDestination(
                        uri, () -> ServiceClients.createTlsContext(directory, caFile, credentials), gatewayName)
                : new WebhookDestination(uri, tls, authorization);
    }

    @Override
    public String toString() {
        return name;
    }

    private static boolean isSyslog(URI uri) {
        return uri.getScheme().startsWith("syslog");
    }

    private static URI parseUrl(String url) {
        URI uri;
        try {
            uri = new URI(url);
        } catch (URISyntaxException e) {
            // The exception's message has the URL.
            throw new IllegalArgumentException("url is malformed at index " + e.getIndex() + ": " + e.getReason());
        }
        if (uri.getHost() == null
                || uri.getPort() > 65_535
                || uri.getUserInfo() != null
                || !String.valueOf(uri.getScheme()).matches("https?|syslog\\+(tls|tcp)")) {
            throw new IllegalArgumentException(
                    "url must be https://HOST/PATH or syslog+tls://HOST[:PORT], without a user name");
        }
        return uri;
    }
}
