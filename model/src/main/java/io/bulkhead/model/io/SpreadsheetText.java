package io.bulkhead.model.io;

import java.util.regex.Pattern;

/** Keeps users' text in a CSV cell from being evaluated as a formula. */
public final class SpreadsheetText {
    /** A spreadsheet may also split a line at semicolons, whatever the quotes. */
    private static final String CELL_START = "(?<=^|;)";

    /** Includes leading apostrophes, so that {@link #unescapeCell} is an exact inverse. */
    private static final String FORMULA = "(?=['\" ]*[=+\\-@])";

    private static final Pattern UNESCAPED = Pattern.compile(CELL_START + FORMULA);
    private static final Pattern ESCAPED = Pattern.compile(CELL_START + "'" + FORMULA);

    private SpreadsheetText() {}

    public static String escapeCell(String text) {
        // Most cells cannot match, and the pattern would take a quarter of the time of an export.
        boolean isPlain = text.isEmpty() || (Character.isLetterOrDigit(text.charAt(0)) && text.indexOf(';') < 0);
        return isPlain ? text : UNESCAPED.matcher(text).replaceAll("'");
    }

    public static String unescapeCell(String cell) {
        return ESCAPED.matcher(cell).replaceAll("");
    }
}
