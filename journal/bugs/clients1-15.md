# clients1-15: huge sparse files exhaust memory

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** 48 first reads of sparse files of 1 TiB took a gateway beyond 2 GiB.
- **Cause:** Each downloaded and decoded a manifest in proportion to the file's size, all at once.
- **Fix:** Two manifests of files from 16 GiB are fetched at a time.
- **Tests:** `test/regression/run.py clients1-15`.
- **Costs and limits:** First reads of such files wait for each other.
