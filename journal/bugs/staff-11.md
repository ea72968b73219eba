# staff-11: a bulk result does not name refused files

- **Found by:** a model.
- **Showed as:** After a colleague saved two copies, the result had one line without a name. The form sends only IDs, which those saves change.
- **Fix:** The form carries each name beside the ID, and the refusal repeats it.
- **Cost:** none measured.
- **Test:** `portal/bulk_result_omits_refused_files.py`, which failed before.
