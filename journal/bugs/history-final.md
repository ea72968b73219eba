# history-final: five cases flagged in the last recorded history

- **Found by:** `test/regression/recorder` with `--seed 70004` at bc7138a: 664 cases, 4,120 acknowledged saves and 41 faults. No save was lost, and no read had wrong bytes.
- **Explained from their traces:** In an outage, one listing went back to the cached version ([clients1-12](clients1-12.md)). Two reads of a conflict copy that their office had never loaded failed during faults.
- **Not traced:** An office that was catching up after a kill briefly showed a file under three of its successive names. One file's ID changed at its only writer, after a chain of renames.
- **Fix:** None tried.
- **Test:** None. The recorder's timing is random.
