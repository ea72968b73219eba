# clients-4: a write that Linux has closed stays unsaved

- **Found by:** a model tester of the area `clients`.
- **Symptom:** With a file open twice, a closed append was invisible, and a kill lost it.
- **Cause:** The kernel wrote through one handle and closed the other, which had not written.
- **Partly fixed:** The CLOSE of a writable handle saves what its lease key has written since it was opened.
- **Tests:** `TestCloseSavesWritesOfItsClientCache`, and `test/regression/run.py clients-4`.
- **Costs and limits:** If two programs of one machine have a file open for writing, the close of either makes a version of the other's writes so far. [saves1-2](saves1-2.md) has the closes that save nothing. `test/regression/remaining/older_descriptor_close_saves_nothing.py` shows what remains.
