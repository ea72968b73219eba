# staff-11: a bulk result does not name refused files

- **Found by:** a model.
- **Showed as:** After a colleague saved two copies, the result had one line without a name. The form sends only IDs, which those saves change.
- **Fix:** none was tried.
- **Expected failure:** `portal/bulk_result_omits_refused_files.py`.
