# tools3-1: a racing grant keeps a named stream from the conflict copy

- **Found by:** a model tester of recent fixes. It is part of the cost of [feed6-2](feed6-2.md): the script passes before 72d339f4.
- **Symptom:** A cut-off office writes a stream. Another office grants one more user access to the file, which then becomes a conflict copy. The stream is under no name.
- **Cause, from the code:** `FindDocumentCopy` takes a grant on the file itself for a grant on its copy.
- **Last fix:** A write of a stream that no live file takes [becomes a conflict copy](../orphaned-streams.md). Tests: `stream_conflicts.txt`, `streams/racing_grant_drops_stream.py`.
