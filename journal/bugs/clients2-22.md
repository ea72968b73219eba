# clients2-22: a copy of a damaged file replaces an intact one

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A server-side copy succeeded, and its target was unreadable.
- **Cause:** It shared the source's content without reading it.
- **Fix:** A copy that replaces a version reads its source first. That also caches it, which fixes [clients2-9](clients2-9.md).
- **Second fix:** So does a copy to a new name, since a rename can then put it over another file.
- **Tests:** `test/regression/run.py clients2-22`.
- **Costs and limits:** Every server-side copy or clone reads its source. For a new file [a relay does that](../known-bytes.md#server-side-copies); otherwise an uncached source is downloaded. Damage in the bucket goes unnoticed while the source is cached.
