# seeds-8: a named stream is lost when its file becomes a conflict copy

- **Found by:** the simulation at bc7138a, seeds 910022467 and 910088911. Not shown on real processes.
- **Symptom:** A stream is written while another office's save displaces the file. The conflict copy lacks the stream, and no current file has it.
- **Cause:** Not traced. In the first seed, the write is stored just after the copy is made from the version before it.
- **Fix:** None tried.
- **Test:** `test/regression/run.py seeds-8`, an expected failure.
