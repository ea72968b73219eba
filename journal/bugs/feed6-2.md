# feed6-2: a racing stream lands on the copy of an earlier conflict

- **Found by:** A model tester of the fix of [seeds-8](seeds-8.md), which caused it.
- **Symptom:** A stream of a restricted file races that file's delete. It reaches an old, unrestricted conflict copy, where a denied user reads it. A racing delete of a stream is applied to that copy too.
- **Cause:** An earlier copy counted as the file's if it had the same author and size, and no access rights were compared.
- **Fix:** An earlier copy needs the same data ID, and `FindDocumentCopy` returns none that grants more than the written file. A copy gets writes of streams, but no removals.
- **Test:** Three scenarios in `stream_conflicts.txt`, `streams/stream_lands_on_earlier_conflict_copy.py`.
- **Cost:** If the copy grants more, the stream is only in history.
