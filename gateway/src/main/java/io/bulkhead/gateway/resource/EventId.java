package io.bulkhead.gateway.resource;

import io.bulkhead.gateway.http.ApiRequest;

/**
 * A subscriber's position, from which any gateway can resume its stream.
 *
 * @param resetSequence the feed's sequence when the subscriber started without flows, or 0. It needs no delete up to there.
 */
record EventId(long sequence, long resetSequence) {
    static EventId parseText(String field, String text) {
        String[] parts = text.matches("[0-9]+-[0-9]+") ? text.split("-", 2) : new String[] {text, "0"};
        return new EventId(
                ApiRequest.parseLong(field, parts[0], 0, Long.MAX_VALUE),
                ApiRequest.parseLong(field, parts[1], 0, Long.MAX_VALUE));
    }

    String formatText() {
        return sequence < resetSequence ? sequence + "-" + resetSequence : Long.toString(sequence);
    }
}
