package io.bulkhead.model;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bulkhead.model.match.IpProtocols;
import io.bulkhead.model.match.MatchRules;
import io.bulkhead.model.match.PacketMatches;
import io.bulkhead.model.match.Prefixes;
import io.bulkhead.model.network.Addresses;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A field of {@link FlowSpec} as text. The JSON and CSV forms are both derived from the message's descriptor, so a
 * field that is added to flow.proto appears in both.
 *
 * @param member null, or the field of the {@link EthernetHeader} that this stands for
 */
record FlowField(FieldDescriptor descriptor, @Nullable FieldDescriptor member) {
    /** The protocol's number is part of its text. */
    static final List<FlowField> ALL = FlowSpec.getDescriptor().getFields().stream()
            .filter(field -> field.getNumber() != FlowSpec.PROTOCOL_NUMBER_FIELD_NUMBER)
            .flatMap(field -> field.getNumber() == FlowSpec.ETHERNET_FIELD_NUMBER
                    ? field.getMessageType().getFields().stream().map(member -> new FlowField(field, member))
                    : Stream.of(new FlowField(field, null)))
            .toList();

    private static final Map<String, FlowField> BY_NAME =
            ALL.stream().collect(Collectors.toUnmodifiableMap(FlowField::getName, Function.identity()));
    static final FlowField DIVERSITY = fromNumber(FlowSpec.DIVERSITY_FIELD_NUMBER);
    static final FlowField DESTINATION = fromNumber(FlowSpec.DESTINATION_FIELD_NUMBER);
    static final FlowField DESTINATIONS = fromNumber(FlowSpec.DESTINATIONS_FIELD_NUMBER);
    static final FlowField PROTOCOL = fromNumber(FlowSpec.PROTOCOL_FIELD_NUMBER);
    static final FlowField PORT = fromNumber(FlowSpec.PORT_FIELD_NUMBER);

    private static final Set<String> REQUIRED_NAMES =
            Set.of("id", "source", "destination", "protocol", "port", "bandwidth_kbps", "max_latency_us");

    /** 128.0, 128.00 and 1.28E+02, but not 128.000, whose point may separate thousands. */
    private static final Pattern SPREADSHEET_INTEGER = Pattern.compile("\\d{1,10}\\.00?|\\d\\.\\d{1,9}[Ee]\\+?\\d\\d?");

    /** 010 and 00A, but not 005, whose two readings agree. */
    private static final Pattern PADDED_OR_HEXADECIMAL =
            Pattern.compile("(?!0+\\d$)(?=0|\\d*[a-fA-F])\\p{XDigit}{2,6}");

    private static FlowField fromNumber(int number) {
        return new FlowField(FlowSpec.getDescriptor().findFieldByNumber(number), null);
    }

    static @Nullable FlowField findField(String name) {
        return BY_NAME.get(name);
    }

    static String describeFields() {
        return ALL.stream().map(FlowField::getName).collect(Collectors.joining(", "));
    }

    String getName() {
        return member == null ? descriptor.getName() : descriptor.getName() + "." + member.getName();
    }

    /** Returns whether a TCP or UDP flow must have this field. */
    boolean isRequired() {
        return member == null && REQUIRED_NAMES.contains(descriptor.getName());
    }

    /** Returns whether the other fields of {@code spec} leave a place for this one. */
    private boolean appliesTo(FlowSpecOrBuilder spec) {
        return switch (descriptor.getNumber()) {
            case FlowSpec.DESTINATION_FIELD_NUMBER -> spec.getDestinationsCount() == 0;
            case FlowSpec.PROTOCOL_FIELD_NUMBER -> !spec.hasEthernet();
            case FlowSpec.PORT_FIELD_NUMBER -> !spec.hasEthernet() && IpProtocols.hasPort(spec.getProtocol());
            default -> true;
        };
    }

    /** Adds an error if this field is missing from a parsed flow, or has no place in it. */
    void checkPresence(FlowSpecOrBuilder spec, boolean isPresent, FieldErrors errors) {
        // An invalid protocol leaves it open whether a port is missing.
        boolean isDecided = !equals(PORT) || !errors.hasError(PROTOCOL.getName());
        if (!isPresent && isRequired() && appliesTo(spec) && isDecided) {
            errors.addError(getName(), "", "is required");
        } else if (isPresent && equals(PROTOCOL) && spec.hasEthernet()) {
            errors.addError(getName(), "", "must be absent with ethernet");
        }
    }

    /** The rules after {@code exclude_domains} are rare, and get a CSV column only if one of {@code specs} has them. */
    boolean needsColumn(Iterable<FlowSpec> specs) {
        return isAlwaysWritten()
                || StreamSupport.stream(specs.spliterator(), false)
                        .anyMatch(spec -> descriptor.isRepeated()
                                ? spec.getRepeatedFieldCount(descriptor) > 0
                                : spec.hasField(descriptor));
    }

    /** Returns whether {@code spec} has a value other than the default. */
    boolean isSet(FlowSpec spec) {
        if (member != null) {
            return spec.getEthernet().hasField(member);
        }
        return descriptor.isRepeated() ? spec.getRepeatedFieldCount(descriptor) > 0 : spec.hasField(descriptor);
    }

    void copyValue(FlowSpec source, FlowSpec.Builder target) {
        if (member == null) {
            target.setField(descriptor, source.getField(descriptor));
        } else {
            target.getEthernetBuilder().setField(member, source.getEthernet().getField(member));
        }
    }

    /** Sets this field from {@code text}, or appends to it if it is a list. */
    void addValue(FlowSpec.Builder builder, String text) {
        if (member != null) {
            builder.getEthernetBuilder().setField(member, parseValue(text));
        } else if (equals(PROTOCOL)) {
            IpProtocols.parseProtocol(builder, text);
        } else if (descriptor.isRepeated()) {
            checkListLength(builder.getRepeatedFieldCount(descriptor) + 1, text);
            builder.addRepeatedField(descriptor, parseValue(text));
        } else {
            builder.setField(descriptor, parseValue(text));
        }
    }

    /** Returns this field's value, its elements if it is a list, or nothing if it is absent. Each is a number, a flag or text. */
    List<?> getValues(FlowSpec spec) {
        if (member != null) {
            return spec.getEthernet().hasField(member)
                    ? List.of(formatValue(spec.getEthernet().getField(member)))
                    : List.of();
        }
        if (equals(PROTOCOL) && spec.getProtocol() == IpProtocol.NUMBERED) {
            return List.of(spec.getProtocolNumber());
        }
        Object value = spec.getField(descriptor);
        if (value instanceof List<?> values) {
            return values.stream().map(this::formatValue).toList();
        }
        boolean hasNoDefault =
                !appliesTo(spec) || value instanceof Prefix || descriptor.getNumber() == FlowSpec.GROUP_IP_FIELD_NUMBER;
        return hasNoDefault && !spec.hasField(descriptor) ? List.of() : List.of(formatValue(value));
    }

    /** Returns whether JSON has this field even with its default value. */
    boolean isAlwaysWritten() {
        return descriptor.getNumber() <= FlowSpec.EXCLUDE_DOMAINS_FIELD_NUMBER;
    }

    /** Returns the JSON types that a value may have: "integer", "boolean" or "string". */
    List<String> listJsonTypes() {
        return switch (getName()) {
            case "protocol" -> List.of("string", "integer");
            case "group_ip", "ethernet.ether_type" -> List.of("string");
            default ->
                switch (getLeaf().getJavaType()) {
                    case INT -> List.of("integer");
                    case BOOLEAN -> List.of("boolean");
                    default -> List.of("string");
                };
        };
    }

    private FieldDescriptor getLeaf() {
        return member == null ? descriptor : member;
    }

    private Object formatValue(Object value) {
        if (value instanceof EnumValueDescriptor constant) {
            return formatConstant(constant);
        }
        return value instanceof Prefix prefix
                ? Prefixes.formatPrefix(prefix)
                : switch (getName()) {
                    case "group_ip" -> Addresses.formatIp((int) value);
                    case "ethernet.destination_mac" -> Addresses.formatMac((long) value);
                    case "ethernet.ether_type" -> PacketMatches.formatEtherType((int) value);
                    default -> value;
                };
    }

    private static String formatConstant(EnumValueDescriptor constant) {
        return constant.getName().toLowerCase(Locale.ROOT);
    }

    private Object parseValue(String text) {
        return switch (getLeaf().getType()) {
            case UINT32 ->
                switch (getName()) {
                    case "ethernet.ether_type" -> parseEtherType(text);
                    case "ethernet.vlan_id" -> parseVlanId(text);
                    default -> parseInteger(text);
                };
            case FIXED32 -> parseGroupIp(text);
            case UINT64 -> parseMac(text);
            case BOOL -> parseBoolean(text);
            case ENUM -> parseConstant(text);
            case MESSAGE -> parsePrefix(text);
            default -> text;
        };
    }

    /** Without its 0x, a value such as 8892 could be either hexadecimal or decimal. */
    private int parseEtherType(String text) {
        if (!text.matches("0[xX]\\p{XDigit}{1,4}")) {
            throw new InvalidFieldException(getName(), text, "must be hexadecimal and start with 0x, such as 0x88b8");
        }
        return Integer.decode(text);
    }

    /** IEC 61850-6 writes a VLAN ID as three hexadecimal digits, so its 010 is 16. */
    private int parseVlanId(String text) {
        if (PADDED_OR_HEXADECIMAL.matcher(text).matches()) {
            throw new InvalidFieldException(
                    getName(),
                    text,
                    "must be decimal, without leading zeros; an IEC 61850 file has it in hexadecimal, where this is "
                            + Integer.parseInt(text, 16));
        }
        return parseInteger(text);
    }

    /** Ends the parsing of an oversized list. Repeated entries are merged later, so the limit is that of the longest list. */
    private void checkListLength(int length, String text) {
        if (length > FlowSpecs.MAX_EXCLUDED_DOMAIN_COUNT) {
            int maxCount = equals(DESTINATIONS) ? Receivers.MAX_COUNT : FlowSpecs.MAX_EXCLUDED_DOMAIN_COUNT;
            throw new InvalidFieldException(getName(), text, "must have at most " + maxCount + " entries");
        }
    }

    private int parseGroupIp(String text) {
        if (!Addresses.isIp(text) || !Addresses.isMulticastIp(Addresses.parseIp(text))) {
            throw new InvalidFieldException(getName(), text, MatchRules.GROUP_IP_EXPECTATION);
        }
        return Addresses.parseIp(text);
    }

    private long parseMac(String text) {
        if (!Addresses.isMac(text)) {
            throw new InvalidFieldException(getName(), text, "must be a MAC address such as 01:0c:cd:01:00:01");
        }
        return Addresses.parseMac(text);
    }

    private Prefix parsePrefix(String text) {
        try {
            return Prefixes.parsePrefix(text);
        } catch (IllegalArgumentException e) {
            throw new InvalidFieldException(getName(), text, "must be " + e.getMessage());
        }
    }

    private int parseInteger(String text) {
        try {
            return text.indexOf('.') >= 0 && SPREADSHEET_INTEGER.matcher(text).matches()
                    ? new BigDecimal(text).intValueExact()
                    : Integer.parseInt(text);
        } catch (NumberFormatException | ArithmeticException e) {
            throw new InvalidFieldException(
                    getName(), text, "must be an integer below 2^31, without thousands separators or a unit");
        }
    }

    private boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "1" -> true;
            case "false", "no", "0" -> false;
            default -> throw new InvalidFieldException(getName(), text, "must be true or false");
        };
    }

    private EnumValueDescriptor parseConstant(String text) {
        List<EnumValueDescriptor> constants = descriptor.getEnumType().getValues();
        for (EnumValueDescriptor constant : constants) {
            if (constant.getName().equalsIgnoreCase(text)) {
                return constant;
            }
        }
        String names = constants.stream().map(FlowField::formatConstant).collect(Collectors.joining(", "));
        throw new InvalidFieldException(getName(), text, "must be one of " + names);
    }
}
