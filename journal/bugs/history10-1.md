# history10-1: a save or delete removes a colleague's unread named stream, unreported

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** Ben rewrote `plan.dwg:notes`, and that reached Ana's office. Ana, who had only the earlier stream, overwrote, replaced or deleted the file. Ben's write was in no file, with no copy or notice. If the same requests race, it survives.
- **Cause:** The check of a stale save judges the data, and the streams that the save writes through its handle (`protectFileStreams`). It does not judge a stream that goes away with the replaced version.
- **Expected failure:** `streams/save_discards_unread_stream.py`.
