# saves4-3: a reader mixes a longer save in place with the old version

- **Found by:** a model tester of the area `saves4`.
- **Symptom:** A read-only handle that was opened on a new file read half of its first version and half of a longer second one.
- **Cause:** `recordWrite` took any write that ends beyond the size for an append, and judged only the first write after a flush.
- **Fix:** Every write or resize that changes bytes of the last flush or version first pins such readers to it. A write that repeats those bytes, as a client cache does with the last page, is still an append.
- **Tests:** `TestReaderOfNewFileFollowsOnlyAppends`, and `test/regression/run.py saves4-3`.
- **Costs and limits:** Such a reader stops following a file whose header is updated. It still sees the writes of a client that locks ([clients-19](clients-19.md)), and all writes before the file's first version.
- **Expected failure:** `test/regression/open_files/reader_of_new_file_mixes_locked_save.py` for a client that locks.
- **Later fix:** A writer's lock exempts only the readers whose device has locked too. The script for a client that locks passes.
