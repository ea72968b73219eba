# lead-15: a file created through a named stream vanishes after its data is closed

- **Found by:** a tester (a model).
- **Showed as:** after a power loss the closed, empty file was gone.
- **Cause:** the create belonged to the stream's session, so the close of the data saved nothing.
- **Fix:** that close saves the empty data, as a flush did already.
- **Test:** `open_files/file_created_through_stream_vanishes_after_close.py`.
