package io.bulkhead.model;

import java.util.ArrayList;
import java.util.List;

/** Collects the first error of each field, so that one message can name all the invalid fields of a flow. */
public final class FieldErrors {
    /** Bounds the message for input with very many unknown fields. */
    private static final int MAX_ERROR_COUNT = 12;

    private final List<InvalidFieldException> errors = new ArrayList<>(0);

    public void addError(String field, String value, String detail) {
        addError(new InvalidFieldException(field, value, detail));
    }

    public void checkRange(String field, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            addError(field, String.valueOf(value), "must be between " + minimum + " and " + maximum);
        }
    }

    public boolean isEmpty() {
        return errors.isEmpty();
    }

    public boolean hasError(String field) {
        return errors.stream().anyMatch(error -> error.getField().equals(field));
    }

    /** Runs {@code check}, and keeps the {@link InvalidFieldException} that it may throw. */
    public void runCheck(Runnable check) {
        try {
            check.run();
        } catch (InvalidFieldException e) {
            addError(e);
        }
    }

    /** Throws an exception about the first invalid field, whose detail ends with the other errors. */
    public void throwIfAny() {
        if (errors.isEmpty()) {
            return;
        }
        InvalidFieldException first = errors.get(0);
        StringBuilder detail = new StringBuilder(first.getDetail());
        errors.stream().skip(1).forEach(error -> detail.append("; ").append(error.getMessage()));
        throw new InvalidFieldException(first.getField(), first.getValue(), detail.toString());
    }

    private void addError(InvalidFieldException error) {
        if (errors.size() < MAX_ERROR_COUNT && !hasError(error.getField())) {
            errors.add(error);
        }
    }
}
