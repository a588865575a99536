package io.bulkhead.deployment.administration;

import java.io.IOException;

/** A group has refused an inventory and has stored nothing, or the change would end a drain. */
final class RefusalException extends IOException {
    private static final long serialVersionUID = 1L;

    RefusalException(String message) {
        super(message);
    }

    RefusalException(String group, String reason) {
        super("group " + group + " refuses the change: " + reason);
    }
}
