# A region that was down blocked every drain

- **Found by** a model-made tester.
- **Symptom:** drains in other regions stayed `draining` after their flows had moved, and named the absent region as unconfirmed.
- **Cause:** a drain's progress needed an answer from every region. So a lying region could hold any drain open too.
- **Fix:** the parent asks only the region that has the element: none for one of its own links, and all for a shared SRLG.
- **Cost:** none.
- **Test:** `RegionTest.regionThatIsDownDelaysOnlyTheDrainsInsideIt`.
