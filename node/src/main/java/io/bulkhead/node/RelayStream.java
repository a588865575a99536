package io.bulkhead.node;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.protocol.RelayEvent;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** One end of a relay. One thread at a time may write, and one may read. */
final class RelayStream {
    /** The leader's log entries wait behind a chunk. */
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    final long id;

    private ByteString unsent = ByteString.EMPTY;
    private ByteString undecoded = ByteString.EMPTY;

    RelayStream(long id) {
        this.id = id;
    }

    void addEvent(RelayEvent.Builder event) {
        ByteString bytes = event.build().toByteString();
        unsent = unsent.concat(ByteString.copyFrom(Ints.toByteArray(bytes.size())))
                .concat(bytes);
    }

    boolean hasUnsentBytes() {
        return !unsent.isEmpty();
    }

    ByteString takeChunk() {
        ByteString chunk = unsent.substring(0, Math.min(unsent.size(), MAX_CHUNK_BYTES));
        unsent = unsent.substring(chunk.size());
        return chunk;
    }

    /** Returns the events that {@code chunk} completes. */
    List<RelayEvent> decodeChunk(ByteString chunk) {
        undecoded = undecoded.concat(chunk);
        List<RelayEvent> events = new ArrayList<>();
        while (undecoded.size() >= Integer.BYTES) {
            int end = Integer.BYTES
                    + Ints.fromByteArray(undecoded.substring(0, Integer.BYTES).toByteArray());
            if (undecoded.size() < end) {
                break;
            }
            try {
                events.add(RelayEvent.parseFrom(undecoded.substring(Integer.BYTES, end)));
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
            undecoded = undecoded.substring(end);
        }
        return events;
    }
}
