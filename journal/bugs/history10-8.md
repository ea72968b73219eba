# history10-8: rewriting one's own stream after a save through a temporary file makes a copy

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** One user saved a file and a changed stream through a temporary file, and then overwrote the stream. Her own version became a conflict copy.
- **Cause:** Probably that a stream's load record belongs to the name and does not follow a rename (`vfs/stream_evidence.go`), so it still describes the replaced file.
- **Expected failure:** `streams/own_stream_of_renamed_file_gets_copy.py`.
