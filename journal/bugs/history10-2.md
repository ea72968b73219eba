# history10-2: a colleague's write to a named stream is not retained

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** Ben wrote a stream of Ana's file, and Ana replaced the file. `sitefs versions` did not mark Ben's version as retained, so `gc` may delete it after 30 days. After [history10-1](history10-1.md), that version is the only copy.
- **Cause:** `namespace.IsHandoff` compares the authors of the data, and a write of a stream carries the previous author.
- **Expected failure:** `streams/replaced_stream_write_is_not_retained.py`.
