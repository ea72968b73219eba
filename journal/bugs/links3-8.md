# links3-7, links3-8: what the copy for a race of streams leaves

- **Found by:** A model tester of the fix for [limits-2](limits-2.md).
- **links3-7:** If either site also renames the file, the earlier write got no copy, because `planStreamTransfer` merged without one. It now makes the copy. The rename's time counts as that of its site's write.
- **links3-8:** A save by temporary file that repeats a stream unchanged counts as a write of it, so a racing write makes a needless copy. Streams have write IDs and no hashes.
- **Fix of links3-8:** A stream's write ID now comes from the hash of its bytes, so a repeated stream is no write. A stream that release 9e351ba wrote keeps its random ID until it is written again.
- **Test:** `streams/stream_race_with_rename_gets_no_copy.py`, `streams/copied_stream_makes_needless_copy.py`, and two scenarios in `stream_conflicts.txt`.
