# admin-7: a resolution ignores an open writer

- **Found by:** a model.
- **Showed as:** Keep copy succeeded beside an open writer of the same gateway, whose close then displaced the chosen content. The resolution checks no handles.
- **Fix:** Keep copy is refused while a client of the same gateway has the original open for writing.
- **Cost:** one listing of the handles for each such resolution. An open just after that check, or in another office, still makes a new conflict copy, and loses nothing.
- **Test:** `resolution/resolution_ignores_local_writer.py`, which failed before.
