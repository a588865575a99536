package io.bulkhead.model;

import java.util.Arrays;
import java.util.Locale;

/** The lower-case names that files and the API use for enum constants. */
public final class EnumNames {
    /** The constant that protoc adds to every enum. It is never valid input. */
    private static final String UNRECOGNIZED = "UNRECOGNIZED";

    private static final ClassValue<String[]> NAMES = new ClassValue<>() {
        @Override
        protected String[] computeValue(Class<?> type) {
            return Arrays.stream(type.getEnumConstants())
                    .map(constant -> ((Enum<?>) constant).name())
                    .filter(name -> !name.equals(UNRECOGNIZED))
                    .map(name -> name.toLowerCase(Locale.ROOT))
                    .toArray(String[]::new);
        }
    };

    private EnumNames() {}

    public static String formatName(Enum<?> constant) {
        return NAMES.get(constant.getDeclaringClass())[constant.ordinal()];
    }

    /** Returns the constant named {@code text} in any letter case, or throws an error about {@code field}. */
    public static <E extends Enum<E>> E parseName(Class<E> type, String field, String text) {
        String[] names = NAMES.get(type);
        for (int ordinal = 0; ordinal < names.length; ordinal++) {
            if (names[ordinal].equalsIgnoreCase(text)) {
                return type.getEnumConstants()[ordinal];
            }
        }
        throw new InvalidFieldException(field, text, "must be one of " + String.join(", ", names));
    }
}
