# clients9-2: a directory's removal discarded a racing write to its stream

- **Found by:** a model tester of clients.
- **Cause:** Only a write that replaced another was reported.
- **Fix:** A removal lists the stamps of the streams that its site had. From format version 5, the apply function reports any other write with its bytes, in either order. No cost was measured.
- **Limit:** A write that the removing office had received is deleted with the directory, also if its user had not read it.
- **Tests:** `replaced_directories.txt`, which failed without the fix, and `directories/directory_removal_discards_racing_stream_write.py`.
