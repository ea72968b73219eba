# clients2-22: a copy of a damaged file replaces an intact one

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A server-side copy succeeded, and its target was unreadable.
- **Cause:** It shared the source's content without reading it.
- **Fix:** A copy that replaces a version reads its source first. That also caches it, which fixes [clients2-9](clients2-9.md).
- **Tests:** `test/regression/run.py clients2-22`.
- **Costs and limits:** Such a copy downloads an uncached source. A copy to a new name still moves no bytes, so it is as unreadable as its source, also if it is then renamed over another file.
- **Still open:** `test/regression/remaining/copy_of_damaged_file_to_new_name_succeeds.py` shows that limit, as an expected failure.
