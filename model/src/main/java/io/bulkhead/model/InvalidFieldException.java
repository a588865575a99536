package io.bulkhead.model;

/** A field of a request or a file has an invalid value, is missing, or is unknown. */
public final class InvalidFieldException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;
    private static final int MAX_VALUE_LENGTH = 100;

    private final String field;
    private final String value;
    private final String detail;

    /**
     * @param value the rejected value, or an empty string if the field is missing
     * @param detail the violated rule, such as "must be between 0 and 7"
     */
    public InvalidFieldException(String field, String value, String detail) {
        this.field = abbreviate(field);
        this.value = abbreviate(value);
        this.detail = detail;
    }

    public String getField() {
        return field;
    }

    public String getValue() {
        return value;
    }

    public String getDetail() {
        return detail;
    }

    @Override
    public String getMessage() {
        return value.isEmpty() ? field + ": " + detail : field + " '" + value + "': " + detail;
    }

    /** Makes untrusted text safe for one line of a terminal or a log. */
    private static String abbreviate(String text) {
        String prefix = text.length() > MAX_VALUE_LENGTH ? text.substring(0, MAX_VALUE_LENGTH) + "..." : text;
        return prefix.replaceAll("\\p{Cc}", "?");
    }
}
