package io.bulkhead.replay;

import io.bulkhead.controller.Environment;
import io.bulkhead.replication.StoreContents;

/** The environment of a controller that every replica runs. */
public interface Generation extends Environment {
    /** Returns a copy of the store, with all appends so far. Each table is in the order of its keys. */
    StoreContents readContents();

    /** Executes no later batch, and asks for a new generation once this batch's outputs are released. */
    void end(String reason);
}
