package io.bulkhead.allocation;

import io.bulkhead.protocol.PathRecord;
import java.util.List;

/** A placed path, with its directed links in the whole network: twice the link index, plus 1 from b to a. */
record FlatPath(PathRecord record, List<Integer> links) {}
