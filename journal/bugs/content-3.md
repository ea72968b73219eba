# content-3: while one pin was being fetched, files of other pins lost their protection

- **Found by** the model tester of the cache.
- **Cause:** Changed names waited for the end of the running batch of fetches. Their new versions were cached without a pin, and evicted.
- **Fix:** A second task pins each changed name whose content is cached, and fetches nothing. The prefetch of another office's version reports its end to that task.
- **Limit:** A version beyond the pins' budget, and the first fetch of a further pin, still wait for the batch.
- **Tests:** `TestSavesArePinnedWhileAnotherPinIsFetched` and `cache/long_pin_leaves_other_pin_unprotected.py`.
