package io.bulkhead.model.match;

import io.bulkhead.model.AccessPort;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.Prefix;
import io.bulkhead.model.network.Addresses;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** IPv4 prefixes. */
public final class Prefixes {
    /** A flow between two LANs has an entry for each pair of their prefixes. */
    public static final int MAX_COUNT_PER_ENDPOINT = 8;

    /** A prefix precedes those that it contains. */
    public static final Comparator<Prefix> ORDER = Comparator.<Prefix>comparingLong(
                    prefix -> Integer.toUnsignedLong(prefix.getAddress()))
            .thenComparingInt(Prefix::getLength);

    private static final Pattern TEXT = Pattern.compile("([^/]+)(?:/(3[0-2]|[12]?\\d))?");

    private Prefixes() {}

    public static Prefix create(int address, int length) {
        return Prefix.newBuilder().setAddress(address).setLength(length).build();
    }

    public static Prefix fromIp(int ip) {
        return create(ip, Integer.SIZE);
    }

    /**
     * Accepts a single address too.
     *
     * @throws IllegalArgumentException whose message is what was expected
     */
    public static Prefix parsePrefix(String text) {
        Matcher matcher = TEXT.matcher(text);
        if (!matcher.matches() || !Addresses.isIp(matcher.group(1))) {
            throw new IllegalArgumentException("an IPv4 address or prefix such as 10.1.1.0/24");
        }
        Prefix prefix = create(
                Addresses.parseIp(matcher.group(1)),
                matcher.group(2) == null ? Integer.SIZE : Integer.parseInt(matcher.group(2)));
        if (!isValid(prefix)) {
            throw new IllegalArgumentException("either the prefix "
                    + formatPrefix(create(prefix.getAddress() & getMask(prefix), prefix.getLength()))
                    + " or the address " + matcher.group(1));
        }
        return prefix;
    }

    /** Omits the length of a single address. */
    public static String formatPrefix(Prefix prefix) {
        return Addresses.formatIp(prefix.getAddress())
                + (prefix.getLength() == Integer.SIZE ? "" : "/" + prefix.getLength());
    }

    public static String formatPrefixes(List<Prefix> prefixes) {
        return prefixes.stream().map(Prefixes::formatPrefix).collect(Collectors.joining(","));
    }

    public static boolean isValid(Prefix prefix) {
        return Integer.compareUnsigned(prefix.getLength(), Integer.SIZE) <= 0
                && (prefix.getAddress() & ~getMask(prefix)) == 0;
    }

    public static int getMask(Prefix prefix) {
        return (int) (-1L << (Integer.SIZE - prefix.getLength()));
    }

    public static boolean containsIp(Prefix prefix, int ip) {
        return (ip & getMask(prefix)) == prefix.getAddress();
    }

    public static boolean containsIp(List<Prefix> prefixes, int ip) {
        return containsPrefix(prefixes, fromIp(ip));
    }

    /** Returns whether one of {@code prefixes} contains all of {@code inner}. */
    public static boolean containsPrefix(List<Prefix> prefixes, Prefix inner) {
        return prefixes.stream()
                .anyMatch(outer -> outer.getLength() <= inner.getLength() && containsIp(outer, inner.getAddress()));
    }

    public static List<Prefix> listPrefixes(EndpointEntry endpoint) {
        return listPrefixes(endpoint.getPrefixesList(), endpoint.getIp());
    }

    public static List<Prefix> listPrefixes(AccessPort endpoint) {
        return listPrefixes(endpoint.getPrefixesList(), endpoint.getIp());
    }

    /** Returns the addresses of a LAN, or else that of a host. */
    public static List<Prefix> listPrefixes(List<Prefix> lanPrefixes, int hostIp) {
        return lanPrefixes.isEmpty() ? List.of(fromIp(hostIp)) : lanPrefixes;
    }
}
