# saves3-6: overlapping overwrites mix after a flush

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** One FLUSH in mid-save brought [clients2-15](clients2-15.md) back. Two overwrites at the same instant could also fail one.
- **Cause:** A save counted as in progress only while it had unflushed writes.
- **Partly fixed:** A handle that asked for a new or emptied file counts from its open to its close. Another device's overwrite first publishes what it has flushed.
- **Tests:** `test/regression/run.py saves3-6`.
- **Costs and limits:** Another computer's overwrite of a log that was opened that way does not shorten it for its writer, and makes a conflict copy. A truncation through a handle that was open already still shares the working copy, so it can mix with a save that has just flushed, as `test/regression/remaining/truncation_mixes_with_flushed_save.py` shows.
