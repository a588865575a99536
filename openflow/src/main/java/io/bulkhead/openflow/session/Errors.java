package io.bulkhead.openflow.session;

import io.bulkhead.openflow.pipeline.ChangeError;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFErrorMsg;
import org.projectfloodlight.openflow.protocol.OFFlowModFailedCode;
import org.projectfloodlight.openflow.protocol.errormsg.OFBadActionErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFBadInstructionErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFBadMatchErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFBadRequestErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFFlowModFailedErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFMeterModFailedErrorMsg;
import org.projectfloodlight.openflow.protocol.errormsg.OFRoleRequestFailedErrorMsg;

/** Interprets a switch's error messages. */
final class Errors {
    private Errors() {}

    /** Returns the type and code as the specification names them, for example {@code FLOW_MOD_FAILED/TABLE_FULL}. */
    static String describeError(OFErrorMsg error) {
        return error.getErrType() + "/" + getCodeName(error);
    }

    static boolean isRoleLost(OFErrorMsg error) {
        return error instanceof OFBadRequestErrorMsg request && request.getCode() == OFBadRequestCode.IS_SLAVE;
    }

    static ChangeError toChangeError(OFErrorMsg error) {
        return new ChangeError(getCause(error), describeError(error));
    }

    private static ChangeError.Cause getCause(OFErrorMsg error) {
        if (error instanceof OFMeterModFailedErrorMsg meterError) {
            return switch (meterError.getCode()) {
                // IDs are allocated lowest first, so an invalid one means that the valid ones are exhausted.
                case OUT_OF_METERS, INVALID_METER -> ChangeError.Cause.OUT_OF_METERS;
                case METER_EXISTS, UNKNOWN_METER -> ChangeError.Cause.METER_MISMATCH;
                default -> ChangeError.Cause.UNSUPPORTED_METER;
            };
        }
        return error instanceof OFFlowModFailedErrorMsg flowError
                        && flowError.getCode() == OFFlowModFailedCode.TABLE_FULL
                ? ChangeError.Cause.TABLE_FULL
                : ChangeError.Cause.UNSUPPORTED_ENTRY;
    }

    private static String getCodeName(OFErrorMsg error) {
        if (error instanceof OFFlowModFailedErrorMsg flowError) {
            return flowError.getCode().name();
        } else if (error instanceof OFMeterModFailedErrorMsg meterError) {
            return meterError.getCode().name();
        } else if (error instanceof OFBadActionErrorMsg actionError) {
            return actionError.getCode().name();
        } else if (error instanceof OFBadInstructionErrorMsg instructionError) {
            return instructionError.getCode().name();
        } else if (error instanceof OFBadMatchErrorMsg matchError) {
            return matchError.getCode().name();
        } else if (error instanceof OFBadRequestErrorMsg requestError) {
            return requestError.getCode().name();
        } else if (error instanceof OFRoleRequestFailedErrorMsg roleError) {
            return roleError.getCode().name();
        }
        return "OTHER";
    }
}
