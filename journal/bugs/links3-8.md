# links3-7, links3-8: what the copy for a race of streams leaves (open)

- **Found by:** A model tester of the fix for [limits-2](limits-2.md).
- **links3-7:** If either site also renames the file, the earlier write still gets no copy. `planStreamTransfer` merges without it. No fix was tried.
- **links3-8:** A save by temporary file that repeats a stream unchanged counts as a write of it, so a racing write makes a needless copy. Streams have write IDs and no hashes.
  No fix was tried. The regression is kept: before it, the repeated stream could replace the real edit with no copy.
- **Test:** `links3/stream_race_with_rename_gets_no_copy.py` and `links3/copied_stream_makes_needless_copy.py`, expected failures.
