package io.bulkhead.cli.switchcheck;

import java.util.List;

/**
 * A wrong setting.
 *
 * @param subject the host, switch or port that has it
 * @param description the setting and its consequence
 * @param remedy shell commands that correct it, and comments for the steps that are no command
 */
record Fault(String subject, String description, List<String> remedy) {
    Fault(String subject, String description, String... remedy) {
        this(subject, description, List.of(remedy));
    }
}
