package io.bulkhead.softswitch.pipeline;

import java.util.Arrays;
import org.projectfloodlight.openflow.protocol.OFBadActionCode;
import org.projectfloodlight.openflow.protocol.OFBadInstructionCode;
import org.projectfloodlight.openflow.protocol.OFBadMatchCode;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFErrorMsg;
import org.projectfloodlight.openflow.protocol.OFFlowModFailedCode;
import org.projectfloodlight.openflow.protocol.OFGroupModFailedCode;
import org.projectfloodlight.openflow.protocol.OFHelloFailedCode;
import org.projectfloodlight.openflow.protocol.OFMeterModFailedCode;
import org.projectfloodlight.openflow.protocol.OFRoleRequestFailedCode;
import org.projectfloodlight.openflow.protocol.OFVersion;
import org.projectfloodlight.openflow.protocol.errormsg.OFErrorMsgs;
import org.projectfloodlight.openflow.types.OFErrorCauseData;

/** A request that the switch rejects, with the error code that the specification assigns. Nothing has changed. */
public final class OpenFlowException extends Exception {
    private static final long serialVersionUID = 1;

    /** The specification asks for at least 64 bytes; more lets the controller decode the whole request. */
    private static final int MAX_CAUSE_LENGTH = 1024;

    private final Enum<?> code;

    /** {@code code} is a constant of one of openflowj's error code enums. */
    public OpenFlowException(Enum<?> code) {
        super(code.getDeclaringClass().getSimpleName() + "." + code, null, false, false);
        this.code = code;
    }

    public OFErrorMsg toErrorMessage(byte[] request) {
        OFErrorCauseData cause = OFErrorCauseData.of(
                Arrays.copyOf(request, Math.min(request.length, MAX_CAUSE_LENGTH)), OFVersion.OF_13);
        return createBuilder(cause)
                .setXid(Integer.toUnsignedLong(Messages.getXid(request)))
                .build();
    }

    private OFErrorMsg.Builder createBuilder(OFErrorCauseData cause) {
        OFErrorMsgs errors = Messages.FACTORY.errorMsgs();
        if (code instanceof OFBadRequestCode value) {
            return errors.buildBadRequestErrorMsg().setData(cause).setCode(value);
        } else if (code instanceof OFBadActionCode value) {
            return errors.buildBadActionErrorMsg().setData(cause).setCode(value);
        } else if (code instanceof OFBadInstructionCode value) {
            return errors.buildBadInstructionErrorMsg().setData(cause).setCode(value);
        } else if (code instanceof OFBadMatchCode value) {
            return errors.buildBadMatchErrorMsg().setData(cause).setCode(value);
        } else if (code instanceof OFFlowModFailedCode value) {
            return errors.buildFlowModFailedErrorMsg().setData(cause).setCode(value);
        } else if (code instanceof OFGroupModFailedCode value) {
            return errors.buildGroupModFailedErrorMsg().setData(cause).setCode(value);
        } else if (code instanceof OFMeterModFailedCode value) {
            return errors.buildMeterModFailedErrorMsg().setData(cause).setCode(value);
        } else if (code instanceof OFRoleRequestFailedCode value) {
            return errors.buildRoleRequestFailedErrorMsg().setData(cause).setCode(value);
        }
        return errors.buildHelloFailedErrorMsg().setData(cause).setCode((OFHelloFailedCode) code);
    }
}
