package io.bulkhead.controller;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why routes were shut or impaired. A cut has thousands with one cause, and their repair must not wait for the log. */
public final class RouteCauseLog {
    private static final Logger LOG = LoggerFactory.getLogger(RouteCauseLog.class);

    private static final int MAX_LISTED_LABEL_COUNT = 16;

    private final String action;
    private final Map<String, IntList> labelsByCause = new LinkedHashMap<>();

    /** {@code action} is the first word of each line. */
    public RouteCauseLog(String action) {
        this.action = action;
    }

    public void addRoute(int label, String cause) {
        labelsByCause.computeIfAbsent(cause, unused -> new IntArrayList()).add(label);
    }

    /** Writes one line for each cause since the last call. */
    public void flush() {
        labelsByCause.forEach((cause, labels) -> LOG.info(
                "{} {} routes, because {}: {}{}",
                action,
                labels.size(),
                cause,
                labels.subList(0, Math.min(labels.size(), MAX_LISTED_LABEL_COUNT)),
                labels.size() > MAX_LISTED_LABEL_COUNT ? " and others" : ""));
        labelsByCause.clear();
    }
}
