# report-79: a failed replacement by migrate damages the copy

- **Found by:** a tester (a model).
- **Showed as:** a reader's handle left a copy closed to everyone, and later runs kept the old content under the name.
- **Cause:** the steps of a change were neither recorded nor undone.
- **Fix:** each change is stored and synced first, and completed or undone after a failure or by the next run. The seeded test then found three more cases: an unfinished copy kept its deleted directory, so did a directory that was created just before a fault, and a gateway brought a deleted copy back when its successor's creation was cut off. Cost: one local sync for each change.
- **Test:** `migration/migration_onto_open_file.py`, `migration/changing_tree_with_kills.py`.
