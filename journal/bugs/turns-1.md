# turns-1: needless reports for SQLite without a journal file

- **Found by:** A model tester of [interleaved saves](../interleaved-saves.md).
- **Symptom:** Three computers keep a database open with `journal_mode=MEMORY` and take 20 turns. The database is right in every run. The table has three orders of turns.

| Settings | 9e351ba | Now |
|---|---|---|
| Locks, `synchronous=OFF` | No copy | 1 or 2 conflict copies, which predate the change to interleaved saves |
| No locks, `synchronous=FULL` | 10 or more conflict copies | 2 to 7 cut-off saves, which are new with it |

- **Open.** The cause of the copies was not traced, and no fix was tried. The default journal mode gets neither.
