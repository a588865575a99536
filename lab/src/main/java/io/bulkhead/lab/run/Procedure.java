package io.bulkhead.lab.run;

import io.bulkhead.lab.cluster.Cluster;
import java.io.IOException;

/** What an operator does from time 0, under traffic, before the scenario's own changes and events. */
interface Procedure {
    Procedure NONE = cluster -> {};

    void execute(Cluster cluster) throws IOException, InterruptedException;
}
