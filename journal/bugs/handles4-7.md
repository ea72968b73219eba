# handles4-7: a slow store failed uncached reads

- **Found by:** a tester (a model), in an unreleased fix of [history5-10](history5-10.md), which is undone. That page has the cause.
- **Test:** `object_store/slow_store_fails_uncached_read.py`, which the tester saw failing.
