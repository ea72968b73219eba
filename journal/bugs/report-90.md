# report-90: presence named a previewed neighbor

- **Found by:** a model.
- **Showed as:** with `01 Report.docx` open and `02 Report.docx` previewed, their common lock file was listed for the second.
- **Cause:** of several matching names, presence took the last that the device had loaded, or the first that it read under the lock.
- **Fix:** it prefers one that the device has open for writing.
- **Cost:** one pass over the directory's open files for each new lock record; not measured.
- **Limit:** for an application that keeps no writable handle, the old choice stands.
- **Test:** `open_files/presence_names_previewed_neighbor.py`, which failed before.
- **Expected failure:** `open_files/presence_names_neighbor_without_writable_handle.py` shows what remains.
