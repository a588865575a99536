package io.bulkhead.agreement;

import java.util.List;

/** The end of the view that {@code leader} led. At least one of the complaints is from an honest replica. */
public record Deposition(int leader, long view, List<Complaint> complaints) {
    public static final String NOT_EXECUTING = "it does not execute this generation";

    /** {@code reason} is at most 200 characters of untrusted text, without control characters. */
    public record Complaint(int replica, String reason) {}

    /** Returns whether the view ended only because its leader joined the generation too late to lead it. */
    public boolean isResignation() {
        return complaints.stream().allMatch(complaint -> complaint.reason().equals(NOT_EXECUTING));
    }
}
