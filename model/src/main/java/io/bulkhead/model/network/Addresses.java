package io.bulkhead.model.network;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Converts IPv4 and MAC addresses between numbers and text. */
public final class Addresses {
    public static final int MAC_BIT_COUNT = 48;
    public static final String IP_EXPECTATION = "an IPv4 address such as 10.1.0.17";
    public static final String MAC_EXPECTATION = "an address such as 02:00:0a:01:00:11";

    private static final long MULTICAST_MAC_BIT = 1L << 40;
    private static final String OCTET = "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";
    private static final Pattern IPV4 = Pattern.compile("(" + OCTET + "\\.){3}" + OCTET);
    private static final Pattern MAC = Pattern.compile("(\\p{XDigit}{2}[:-]){5}\\p{XDigit}{2}");

    private Addresses() {}

    public static boolean isIp(String text) {
        return IPV4.matcher(text).matches();
    }

    public static boolean isMac(String text) {
        return MAC.matcher(text).matches() && !text.matches("[0:-]+");
    }

    public static boolean isMulticastIp(int ip) {
        return ip >>> 28 == 0xe;
    }

    public static boolean isMulticastMac(long mac) {
        return (mac & MULTICAST_MAC_BIT) != 0;
    }

    public static int parseIp(String text) {
        if (!isIp(text)) {
            throw new IllegalArgumentException("ip=\"" + text + "\"; expected " + IP_EXPECTATION);
        }
        int ip = 0;
        for (String octet : text.split("\\.", -1)) {
            ip = ip << 8 | Integer.parseInt(octet);
        }
        return ip;
    }

    public static String formatIp(int ip) {
        return (ip >>> 24) + "." + (ip >>> 16 & 0xff) + "." + (ip >>> 8 & 0xff) + "." + (ip & 0xff);
    }

    public static long parseMac(String text) {
        if (!isMac(text)) {
            throw new IllegalArgumentException("mac=\"" + text + "\"; expected " + MAC_EXPECTATION);
        }
        return HexFormat.fromHexDigitsToLong(text.replaceAll("[:-]", ""));
    }

    public static String formatMac(long mac) {
        HexFormat hex = HexFormat.of();
        return hex.withDelimiter(":").formatHex(hex.parseHex(hex.toHexDigits(mac, 12)));
    }
}
