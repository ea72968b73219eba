# handles4-12: a preallocated save was evicted before older files

- **Found by:** a tester (a model), in the unreleased second fix of [content-4](content-4.md).
- **Cause:** Every chunk that was mostly holes was speculative, even a file's only one.
- **Fix:** They are speculative only if they would take over an eighth of the cache. The cost is that smaller sparse files take their full size again.
- **Test:** `cache/preallocated_save_is_evicted_before_older_files.py`, which the tester saw failing.
