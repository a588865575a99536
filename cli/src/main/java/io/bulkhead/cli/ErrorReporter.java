package io.bulkhead.cli;

import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Prints a failure as one line, with exit code 2 for a usage error and 1 otherwise. The stack trace is printed only
 * for an exception that indicates a bug, or at log level DEBUG.
 */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        PrintWriter errorWriter = command.getErr();
        errorWriter.println("bulkhead: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, errorWriter);
        errorWriter.printf(
                "Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
        return CommandLine.ExitCode.USAGE;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, ParseResult parseResult) {
        Throwable cause = unwrapException(exception);
        command.getErr().println("bulkhead: " + describeException(cause));
        if (isBug(cause) || LoggerFactory.getLogger(ErrorReporter.class).isDebugEnabled()) {
            exception.printStackTrace(command.getErr());
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static Throwable unwrapException(Throwable exception) {
        Throwable cause = exception.getCause();
        boolean isWrapper = exception instanceof CompletionException
                || exception instanceof ExecutionException
                || (exception instanceof UncheckedIOException
                        && String.valueOf(cause).equals(exception.getMessage()));
        return isWrapper && cause != null ? unwrapException(cause) : exception;
    }

    /** The message of a file system exception is only the path. */
    private static String describeException(Throwable exception) {
        String message = exception.getMessage();
        if (message == null) {
            return exception.toString();
        } else if (exception instanceof NoSuchFileException) {
            return message + ": no such file or directory";
        } else if (exception instanceof AccessDeniedException) {
            return message + ": permission denied";
        } else if (exception instanceof FileAlreadyExistsException) {
            return message + ": already exists";
        } else if (exception instanceof NotDirectoryException) {
            return message + ": not a directory";
        }
        return message;
    }

    private static boolean isBug(Throwable exception) {
        return exception instanceof NullPointerException
                || exception instanceof IndexOutOfBoundsException
                || exception instanceof ClassCastException
                || exception instanceof Error
                || (exception instanceof RuntimeException && exception.getMessage() == null);
    }
}
