
## Contingency report and pinned flows

- Networks with regions, diversity groups, switches and whole domains have no plans.
- `contingency list` shows only the eight largest interior risks of each domain. It has not been timed above 30,000 flows.
- A pinned path returns only while the parent is up. Through a region, it returns only if it is still that region's best.
