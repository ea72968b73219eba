# operator6-4: a restore brings back the copy of a later conflict (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A restore to a time between a save and the import that collided with it makes the resolved conflict copy again. `--delete-newer` keeps an unresolved one.
- **Cause:** A conflict copy has the save time of its content, which history takes for the time at which the name appeared.
- **Test:** `operator6/restore_makes_copy_from_later_conflict.py`, an expected failure.
