package io.bulkhead.model;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A field of {@link FlowSpec} as text. The JSON and CSV forms are both derived from the message's descriptor, so a
 * field that is added to flow.proto appears in both.
 */
record FlowField(FieldDescriptor descriptor) {
    static final List<FlowField> ALL =
            FlowSpec.getDescriptor().getFields().stream().map(FlowField::new).toList();

    private static final Map<String, FlowField> BY_NAME =
            ALL.stream().collect(Collectors.toUnmodifiableMap(FlowField::getName, Function.identity()));
    static final FlowField DIVERSITY =
            new FlowField(FlowSpec.getDescriptor().findFieldByNumber(FlowSpec.DIVERSITY_FIELD_NUMBER));

    private static final Set<String> REQUIRED_NAMES =
            Set.of("id", "source", "destination", "protocol", "port", "bandwidth_kbps", "max_latency_us");

    /** 128.0, 128.00 and 1.28E+02, but not 128.000, whose point may separate thousands. */
    private static final Pattern SPREADSHEET_INTEGER = Pattern.compile("\\d{1,10}\\.00?|\\d\\.\\d{1,9}[Ee]\\+?\\d\\d?");

    static @Nullable FlowField findField(String name) {
        return BY_NAME.get(name);
    }

    static String describeFields() {
        return ALL.stream().map(FlowField::getName).collect(Collectors.joining(", "));
    }

    String getName() {
        return descriptor.getName();
    }

    boolean isRequired() {
        return REQUIRED_NAMES.contains(getName());
    }

    /** The rules after {@code exclude_domains} are rare, and get a CSV column only if one of {@code specs} has them. */
    boolean needsColumn(Iterable<FlowSpec> specs) {
        return descriptor.getNumber() <= FlowSpec.EXCLUDE_DOMAINS_FIELD_NUMBER
                || StreamSupport.stream(specs.spliterator(), false)
                        .anyMatch(spec -> spec.getAllFields().containsKey(descriptor));
    }

    /** Sets this field from {@code text}, or appends to it if it is a list. */
    void addValue(FlowSpec.Builder builder, String text) {
        if (descriptor.isRepeated()) {
            builder.addRepeatedField(descriptor, parseValue(text));
        } else {
            builder.setField(descriptor, parseValue(text));
        }
    }

    /** Returns this field's value, or its elements if it is a list. */
    List<?> getValues(FlowSpec spec) {
        Object value = spec.getField(descriptor);
        return value instanceof List<?> values ? values : List.of(value);
    }

    static String formatValue(Object value) {
        return value instanceof EnumValueDescriptor constant
                ? constant.getName().toLowerCase(Locale.ROOT)
                : value.toString();
    }

    private Object parseValue(String text) {
        return switch (descriptor.getJavaType()) {
            case INT -> parseInteger(text);
            case BOOLEAN -> parseBoolean(text);
            case ENUM -> parseConstant(text);
            default -> text;
        };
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
        String names = constants.stream().map(FlowField::formatValue).collect(Collectors.joining(", "));
        throw new InvalidFieldException(getName(), text, "must be one of " + names);
    }
}
