package io.bulkhead.gateway.parent;

/** No leader answered a request in time. If it was a change, it may or may not have taken effect. */
public final class ParentUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ParentUnavailableException(String message) {
        super(message, null, false, false);
    }
}
