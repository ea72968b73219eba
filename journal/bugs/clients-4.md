# clients-4: a write that Linux has closed stays unsaved

- **Found by:** a model tester of the area `clients`.
- **Symptom:** With a file open twice, a closed append was invisible, and a kill lost it.
- **Cause:** The kernel wrote through one handle and closed the other, which had not written.
- **Partly fixed:** The CLOSE of a writable handle saves what its lease key has written since it was opened.
- **Second fix:** A real CLOSE of the older of two handles looked like a deferred one ([saves1-2](saves1-2.md)). Now an overwrite first breaks its own lease's handle caching, so the deferred CLOSEs arrive before it and every later one saves.
- **Tests:** `TestCloseOfOlderDescriptorSaves`, `TestCloseSavesWritesOfItsClientCache`, and `test/regression/run.py clients-4`.
- **Costs and limits:** If two programs of one machine have a file open for writing, the close of either makes a version of the other's writes so far. Such an open takes one more round trip, and its handles are not durable. The same break for opens in place was tried, and undone because it lost more ([saves3-5](saves3-5.md)). There, and after 2 s without an acknowledgement, the rule of saves1-2 applies: `test/regression/remaining/older_descriptor_close_in_place_saves_nothing.py` shows what remains.
