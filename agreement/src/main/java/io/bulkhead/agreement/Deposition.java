package io.bulkhead.agreement;

import java.util.List;

/** The end of the view that {@code leader} led. At least one of the complaints is from an honest replica. */
public record Deposition(int leader, long view, List<Complaint> complaints) {
    /** {@code reason} is at most 200 characters of untrusted text, without control characters. */
    public record Complaint(int replica, String reason) {}
}
