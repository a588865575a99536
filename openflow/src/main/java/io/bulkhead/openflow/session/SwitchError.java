package io.bulkhead.openflow.session;

import io.bulkhead.openflow.pipeline.ChangeError;
import io.bulkhead.openflow.wire.MalformedMessageException;
import io.bulkhead.openflow.wire.Wire;
import java.util.function.Function;
import org.projectfloodlight.openflow.protocol.OFErrorType;
import org.projectfloodlight.openflow.protocol.ver13.OFBadActionCodeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFBadInstructionCodeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFBadMatchCodeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFBadRequestCodeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFErrorTypeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFFlowModFailedCodeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFMeterModFailedCodeSerializerVer13;
import org.projectfloodlight.openflow.protocol.ver13.OFRoleRequestFailedCodeSerializerVer13;

/**
 * A switch's error message, of any type and code: switches add their own to those of the specification.
 *
 * @param experimenter the vendor's ID in an experimenter error, or else 0
 * @param concernsMeter the failed request was a meter-mod
 */
record SwitchError(long xid, short type, short code, long experimenter, boolean concernsMeter) {
    private static final int TYPE_OFFSET = 8;
    private static final int CODE_OFFSET = 10;
    private static final int DATA_OFFSET = 12;

    /** Throws a {@link MalformedMessageException} if {@code message} ends before its code. */
    static SwitchError read(byte[] message) {
        Wire.checkLength(message, DATA_OFFSET);
        short type = (short) Wire.readU16(message, TYPE_OFFSET);
        boolean hasExperimenter =
                type == OFErrorTypeSerializerVer13.EXPERIMENTER_VAL && message.length >= DATA_OFFSET + Integer.BYTES;
        // The data is the start of the failed request.
        int requestOffset = DATA_OFFSET + (hasExperimenter ? Integer.BYTES : 0);
        boolean quotesMeterMod = message.length >= requestOffset + Short.BYTES
                && Wire.readU16(message, requestOffset) == (Wire.VERSION << Byte.SIZE | Wire.METER_MOD);
        return new SwitchError(
                Wire.getXid(message),
                type,
                (short) Wire.readU16(message, CODE_OFFSET),
                hasExperimenter ? Wire.readU32(message, DATA_OFFSET) : 0,
                quotesMeterMod || type == OFErrorTypeSerializerVer13.METER_MOD_FAILED_VAL);
    }

    boolean isRoleLost() {
        return type == OFErrorTypeSerializerVer13.BAD_REQUEST_VAL
                && code == OFBadRequestCodeSerializerVer13.IS_SLAVE_VAL;
    }

    boolean isStaleGeneration() {
        return type == OFErrorTypeSerializerVer13.ROLE_REQUEST_FAILED_VAL
                && code == OFRoleRequestFailedCodeSerializerVer13.STALE_VAL;
    }

    ChangeError toChangeError() {
        return new ChangeError(getCause(), getDescription());
    }

    /** Returns the type and code as the specification names them, such as {@code FLOW_MOD_FAILED/TABLE_FULL}, or their numbers. */
    String getDescription() {
        String typeName = type == OFErrorTypeSerializerVer13.EXPERIMENTER_VAL
                ? "%s %08x".formatted(OFErrorType.EXPERIMENTER, experimenter)
                : getName(type, OFErrorTypeSerializerVer13::ofWireValue);
        return typeName + "/" + getName(code, getCodeDecoder());
    }

    private ChangeError.Cause getCause() {
        if (type == OFErrorTypeSerializerVer13.METER_MOD_FAILED_VAL) {
            return switch (code) {
                // IDs are allocated lowest first, so an invalid one means that the valid ones are exhausted.
                case OFMeterModFailedCodeSerializerVer13.OUT_OF_METERS_VAL,
                        OFMeterModFailedCodeSerializerVer13.INVALID_METER_VAL -> ChangeError.Cause.OUT_OF_METERS;
                case OFMeterModFailedCodeSerializerVer13.METER_EXISTS_VAL,
                        OFMeterModFailedCodeSerializerVer13.UNKNOWN_METER_VAL -> ChangeError.Cause.METER_MISMATCH;
                default -> ChangeError.Cause.UNSUPPORTED_METER;
            };
        }
        if (type == OFErrorTypeSerializerVer13.FLOW_MOD_FAILED_VAL
                && code == OFFlowModFailedCodeSerializerVer13.TABLE_FULL_VAL) {
            return ChangeError.Cause.TABLE_FULL;
        }
        return concernsMeter ? ChangeError.Cause.UNSUPPORTED_METER : ChangeError.Cause.UNSUPPORTED_ENTRY;
    }

    private Function<Short, Object> getCodeDecoder() {
        return switch (type) {
            case OFErrorTypeSerializerVer13.FLOW_MOD_FAILED_VAL -> OFFlowModFailedCodeSerializerVer13::ofWireValue;
            case OFErrorTypeSerializerVer13.METER_MOD_FAILED_VAL -> OFMeterModFailedCodeSerializerVer13::ofWireValue;
            case OFErrorTypeSerializerVer13.BAD_ACTION_VAL -> OFBadActionCodeSerializerVer13::ofWireValue;
            case OFErrorTypeSerializerVer13.BAD_INSTRUCTION_VAL -> OFBadInstructionCodeSerializerVer13::ofWireValue;
            case OFErrorTypeSerializerVer13.BAD_MATCH_VAL -> OFBadMatchCodeSerializerVer13::ofWireValue;
            case OFErrorTypeSerializerVer13.BAD_REQUEST_VAL -> OFBadRequestCodeSerializerVer13::ofWireValue;
            case OFErrorTypeSerializerVer13.ROLE_REQUEST_FAILED_VAL ->
                OFRoleRequestFailedCodeSerializerVer13::ofWireValue;
            default -> Short::toUnsignedInt;
        };
    }

    private static String getName(short value, Function<Short, Object> decoder) {
        try {
            return decoder.apply(value).toString();
        } catch (IllegalArgumentException unknownValue) {
            return Integer.toString(Short.toUnsignedInt(value));
        }
    }
}
