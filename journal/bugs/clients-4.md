# clients-4: a write that Linux has closed stays unsaved

- **Found by:** a model tester of the area `clients`.
- **Symptom:** With a file open twice, a closed append was invisible, and a kill lost it.
- **Cause:** The kernel wrote through one handle and closed the other, which had not written.
- **Partly fixed:** The CLOSE of a writable handle saves what its lease key has written since it was opened.
- **Second fix:** A real CLOSE of the older of two handles looked like a deferred one ([saves1-2](saves1-2.md)). Now an overwrite first breaks its own lease's handle caching, so the deferred CLOSEs arrive before it and every later one saves.
- **Tried and undone:** The same break for every second open in place, and then for one that can also read. Each time, parallel appends lost rows with no fault ([saves3-5](saves3-5.md), [clients4-6](clients4-6.md)).
- **Third fix:** The older handle's CLOSE saves if the newer one is Linux's and has only appended to existing data ([saves4-1](saves4-1.md)).
- **Tests:** `TestCloseOfOlderDescriptorSaves`, `TestCloseOfOlderHandleSavesAppendWithoutBreak`, `TestCloseSavesWritesOfItsClientCache`, and `test/regression/run.py clients-4`. One script there runs the real kernel. Another used to send the requests of no known client, and now sends the kernel's.
- **Costs and limits:** If two programs of one machine have a file open for writing, the close of either, even a deferred one, can make a version of the other's appends so far. An overwrite beside another open takes one more round trip, and its handles are not durable. After 2 s without an acknowledgement, the rule of saves1-2 applies.
- **Still open:** It also applies to writes in place, or into an empty file, through the newer handle: they wait for its flush or close. Those requests are the ones of `TestDeferredCloseDoesNotPublishNextSave`, which must save nothing. `open_files/older_descriptor_close_in_place_saves_nothing.py` is an expected failure.
- **Later:** Closed: [handle caching ends before a write is answered](../leases-and-publication.md#second-design-no-answered-write-behind-handle-caching), so the older handle's CLOSE is an application's, and saves.
