package io.bulkhead.controller.parent.access;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.jspecify.annotations.Nullable;

/** This package's tables in the parent's store. Numbers 16 to 31 are reserved for them. */
enum AccessTable {
    TOKENS(16),
    REPLIES(17),
    AUDIT_CHANGES(18),
    AUDIT_FAILURES(19),
    ALARMS(20),
    HISTORIES(21),
    /** The first term after the latest restore, under key 0. */
    RESTORE_TERM(22),

    /** FlowHistoryChanges, in the order of their keys. */
    HISTORY_CHANGES(23),
    /** The GatewayRegistry, under key 0. */
    GATEWAYS(24),
    /** The sequence up to which an operator has archived the audit log, under key 0. */
    ARCHIVED_SEQUENCE(25),
    /** AlarmEvents, by their sequence. */
    ALARM_EVENTS(26);

    /** An estimate of the memory that an entry takes beside its value, for size limits. */
    static final int ENTRY_OVERHEAD_BYTES = 64;

    private final int number;

    AccessTable(int number) {
        this.number = number;
    }

    Long2ObjectMap<ByteString> getEntries(StoreContents contents) {
        return contents.getTable(number);
    }

    Write createWrite(long key, @Nullable MessageLite value) {
        return new Write(number, key, value);
    }

    /** A replica retains the value of each write, and the bytes are far smaller than the decoded message. */
    Write createEncodedWrite(long key, ByteString value) {
        return createWrite(key, new EncodedMessage(() -> value));
    }

    /** Returns the value under key 0, or the default instance. */
    <M> M readSingleValue(Parser<M> parser, StoreContents contents) {
        return parseValue(parser, getEntries(contents).getOrDefault(0, ByteString.EMPTY));
    }

    <M> M parseValue(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("table " + this + " has a value that cannot be decoded", e);
        }
    }
}
