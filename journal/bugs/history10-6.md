# history10-6: an open handle's save discarded another file with equal data and a stream

- **Found by:** a model tester of recorded histories. df049876 has it too.
- **Showed as:** Another office renamed a file with the same data and a named stream onto a file that was open for writing. After the close, the stream was in no file.
- **Cause:** Equal data excused the replaced file, and `dropsRemoteStream` covered only new files.
- **Fix:** It also covers an open file whose name another document has taken, which then gets a conflict copy. No cost was measured.
- **Tests:** `replaced_streams.txt` and `streams/open_save_discards_renamed_file_with_equal_data.py`, which failed without the fix.
