package io.bulkhead.controller.parent;

import io.bulkhead.protocol.LegAnswer;
import io.bulkhead.routing.Negotiation;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The domains whose answer to one round of an update is outstanding, and the answers so far. */
final class AwaitedDomains {
    static final AwaitedDomains NONE = new AwaitedDomains(new int[0]);

    private final int[] domains;
    private final @Nullable LegAnswer[] answers;
    private int outstandingCount;

    AwaitedDomains(int[] domains) {
        this.domains = domains;
        answers = new LegAnswer[domains.length];
        outstandingCount = domains.length;
    }

    int getDomainCount() {
        return answers.length;
    }

    /** Returns whether this was the last outstanding answer. One from a domain that is not awaited is ignored. */
    boolean addAnswer(int domain, LegAnswer answer) {
        for (int index = 0; index < domains.length; index++) {
            if (domains[index] == domain && answers[index] == null) {
                answers[index] = answer;
                return --outstandingCount == 0;
            }
        }
        return false;
    }

    /** For a round whose answers have no content. */
    boolean addAcknowledgement(int domain) {
        return addAnswer(domain, LegAnswer.getDefaultInstance());
    }

    /** Returns an outstanding domain that satisfies {@code predicate}, or -1. */
    int findOutstanding(IntPredicate predicate) {
        for (int index = 0; index < domains.length; index++) {
            if (answers[index] == null && predicate.test(domains[index])) {
                return domains[index];
            }
        }
        return -1;
    }

    void passAnswers(Negotiation negotiation) {
        for (int index = 0; index < domains.length; index++) {
            negotiation.addAnswer(domains[index], Objects.requireNonNull(answers[index]));
        }
    }
}
