# history10-6: an open handle's save discards another file with equal data and a named stream

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** Two files had one template's data. Ana wrote a stream of one and renamed it onto the other, which Ben had open for writing in another office. After Ben's close no file had the stream, and nothing was reported.
- **Cause:** Equal data needs no conflict copy. `dropsRemoteStream`, the fix of [handles3-6](handles3-6.md), applies only to a new file.
- **Expected failure:** `streams/open_save_discards_renamed_file_with_equal_data.py`.
