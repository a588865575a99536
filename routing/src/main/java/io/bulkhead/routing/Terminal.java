package io.bulkhead.routing;

/** The encoding of one end of a leg, a boundary port or an endpoint, as an {@code int}. */
final class Terminal {
    private Terminal() {}

    static int ofPort(int port) {
        return 2 * port;
    }

    static int ofEndpoint(int endpoint) {
        return 2 * endpoint + 1;
    }

    static boolean isEndpoint(int terminal) {
        return (terminal & 1) != 0;
    }

    static int getNumber(int terminal) {
        return terminal >>> 1;
    }
}
