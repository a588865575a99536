package io.bulkhead.transport;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved host and port, written {@code host:port} or {@code [ipv6]:port}. */
public record Address(String host, int port) {
    public static final String LOOPBACK = "127.0.0.1";

    private static final Pattern FORMAT = Pattern.compile("(?:([\\w.-]+)|\\[([0-9A-Fa-f:.]+)]):(\\d{1,5})");

    public Address {
        if (port < 0 || port > 65_535) {
            throw new IllegalArgumentException("port " + port + " of host " + host + " is not in 0..65535");
        }
    }

    public static Address parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("address '" + text + "' is not host:port");
        }
        String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        return new Address(host, Integer.parseInt(matcher.group(3)));
    }

    public InetSocketAddress toSocketAddress() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
