# admin-7: a resolution ignores an open writer

- **Found by:** a model.
- **Showed as:** Keep copy succeeded beside an open writer of the same gateway, whose close then displaced the chosen content. The resolution checks no handles.
- **Fix:** none was tried.
- **Expected failure:** `resolution/resolution_ignores_local_writer.py`.
