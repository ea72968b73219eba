# journal-30: a former reader gets no sharing violation

- **Found by:** a model.
- **Showed as:** A user who had read only an earlier version opened a drawing that another office held exclusively. Any load record admits an open; see [presence](../presence.md#which-opens-are-refused).
- **Fix:** none was tried.
- **Expected failure:** `open_files/former_reader_gets_no_sharing_violation.py`.
