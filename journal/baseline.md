# Baseline

`v0.1.0` is commit `10ec75a9bc4ba0f2a3010961bffcbe7b0e598c2d`. Later measurements compare with it. Its `docs/performance.md` has one run on a busy machine, made a few commits
earlier (`2e31901`): a reroute p99 of 2,820 ms.
