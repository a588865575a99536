# Shortages and slow machines, on many machines

**The questions,** written before the runs:

1. On one machine, `carrier-cut` and `blackhole` end with false refusals, and the four parent replicas' searches need all its cores. Is that the cause, or do the retries miss flows even with cores to spare?
2. Is an honest machine at a third of its speed still taken for a faulty one? One machine cannot show that, since every process is slow there.
