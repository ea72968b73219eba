# clients4-3: an overwrite erases another office's attributes

- **Found by:** a model tester of the area `clients4`. In part a regression from [clients3-3](clients3-3.md).
- **Symptom:** An attribute and an extended attribute that arrived during an overwrite were gone after its CLOSE.
- **Cause:** Deferred values were set whole, and only local changes were merged into them.
- **Fix:** They keep the metadata that they derive from, and every change since then is merged into them.
- **Test:** `test/regression/run.py clients4-3`.
