package io.bulkhead.model;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The fields of a flow's match as text, as a command line gives them. */
public final class MatchFields {
    private MatchFields() {}

    /** Adds {@code fields}, by their names in the API, to the rest of a request, and returns the validated result. */
    public static FlowSpec completeSpec(FlowSpec.Builder spec, Map<String, String> fields) {
        FieldErrors errors = new FieldErrors();
        fields.forEach((name, text) -> errors.runCheck(
                () -> Objects.requireNonNull(FlowField.findField(name)).addValue(spec, text)));
        for (FlowField field : List.of(FlowField.PROTOCOL, FlowField.PORT)) {
            field.checkPresence(spec, fields.containsKey(field.getName()), errors);
        }
        return FlowSpecs.validate(spec.build(), errors);
    }
}
