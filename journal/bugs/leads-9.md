# leads-9: leaving without CLOSE publishes half an overwrite

- **Found by:** a model tester of the area `leads`.
- **Symptom:** LOGOFF, TREE_DISCONNECT, or a disconnect beside a second writer replaced the file with its first part.
- **Cause:** The first two closed handles, and an abort kept the writes if another handle had written.
- **Partly fixed:** Both abort their handles. An aborted overwrite is always rolled back, and the other writers get an error. Their bytes are in the cut-off save.
- **Tests:** `TestOnlyCloseCompletesOverwrite`, and `test/regression/run.py leads-9`.
- **Costs and limits:** Aborted writes in place still stay if another handle has unflushed writes too, since the users of a shared database build on each other's pages. `test/regression/remaining/aborted_update_beside_second_writer.py` shows what remains.
