package io.bulkhead.routing;

/** The encoding of one end of a leg, a boundary port or an endpoint, as an {@code int}. */
public final class Terminal {
    private Terminal() {}

    public static int ofPort(int port) {
        return 2 * port;
    }

    public static int ofEndpoint(int endpoint) {
        return 2 * endpoint + 1;
    }

    public static boolean isEndpoint(int terminal) {
        return (terminal & 1) != 0;
    }

    public static int getNumber(int terminal) {
        return terminal >>> 1;
    }
}
