# K9: a renamed file returns

- **Found by** the simulation, seed 100428927.
- **Cause:** A slow resolver repeated an embedded put after its group had applied and the collector had emptied the later tombstone.
- **Fix:** After it has read the entries, the resolver checks that the embedding outcome is still deferred.
- **Test:** `TestLateResolverDoesNotRepeatAnEmbeddedPut`.
