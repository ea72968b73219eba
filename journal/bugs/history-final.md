# history-final: five cases flagged in the last recorded history

- **Found by:** `test/regression/recorder` with `--seed 70004` at bc7138a: 664 cases, 4,120 acknowledged saves and 41 faults. No save was lost, and no read had wrong bytes.
- **Explained from their traces:** In an outage, one listing went back to the cached version ([clients1-12](clients1-12.md)). Two reads of a conflict copy that their office had never loaded failed during faults.
- **Not traced:** An office that was catching up after a kill briefly showed a file under three of its successive names. One file's ID changed at its only writer, after a chain of renames.

Random chains of renames by one client, with a slow store and partitions, gave both symptoms. Each case has a script in `remaining/`, and loses no content.

| Renames in an outage | Result | Cause, as read from the code | Test |
|---|---|---|---|
| 14 of one file | It has another ID while they are being stored | `previous_names` keeps the first name and the last 7, so the local view does not find the holder of the ID | `long_rename_chain_changes_file_id.py` |
| Through two other directories and back | It gets another ID if the second move is stored last | Directories have no order, and that move takes the ID from the first name | `returned_file_gets_new_id.py` |
| Six, one of them to a temporary name | Another office shows three names until they are stored | The rename to the temporary name counted as the gap in a save. No group could hide it, so later changes overtook its tombstone | `renamed_file_has_three_names.py` |

The first two are fixed, with tests in `test/scenarios/file_id_test.go`. The view adds the name that the chain is stored up to, and a file that returns from another directory waits for its move there.
The third is fixed too: a file that is renamed back to its name opens no gap (`savestep.OpensGap`). Without that, `TestRenamedFileHasAtMostTwoNames` fails for 8 of its 41 chains.
