package io.bulkhead.client;

import java.io.IOException;

/** The API answered with an error. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1L;

    private final transient Problem problem;

    public ApiException(Problem problem) {
        super(problem.detail() + " (HTTP " + problem.status() + ")");
        this.problem = problem;
    }

    public Problem getProblem() {
        return problem;
    }
}
