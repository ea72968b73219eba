# restart2-2: a handle with more than 16,384 separate ranges is not reclaimed

- **Found by:** a tester (a model).
- **Showed as:** after 17,000 scattered writes and a clean stop, the reclaim failed and the writes were a cut-off save. df049876 passes.
- **Cause:** each request encodes all ranges of the file, so `maxStateLength` bounds them. [The journaled state](../session-state.md#cost) has the measured cost below that limit.
- **Still open:** a higher limit would slow each request further. A fix needs an encoding whose time depends only on the changed ranges. It was not tried.
- **Test:** `test/regression/run.py restart2-2`, an expected failure.
