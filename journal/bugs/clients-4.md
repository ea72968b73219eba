# clients-4: a write that Linux has closed stays unsaved

- **Found by:** a model tester of the area `clients`.
- **Symptom:** With a file open twice, a closed append was invisible, and a kill lost it.
- **Cause:** The kernel wrote through one handle and closed the other, which had not written.
- **Partly fixed:** The CLOSE of a writable handle saves what its lease key has written since it was opened.
- **Second fix:** A real CLOSE of the older of two handles looked like a deferred one ([saves1-2](saves1-2.md)). Now an overwrite first breaks its own lease's handle caching, so the deferred CLOSEs arrive before it and every later one saves.
- **Third fix:** The same break for every second open in place was undone, because parallel appends then lost rows ([saves3-5](saves3-5.md)). It is not needed for those: the kernel writes through its latest handle that can also read, or else through its earliest, whose CLOSE saves anyway. So only Linux's second open for reading and writing causes the break.
- **Tests:** `TestCloseOfOlderDescriptorSaves`, `TestOnlyReadableSecondOpenInPlaceEndsHandleCaching`, `TestCloseSavesWritesOfItsClientCache`, and `test/regression/run.py clients-4`. One script there runs the real kernel. Another used to send the requests of no known client, and now sends the kernel's.
- **Costs and limits:** If two programs of one machine have a file open for writing, the close of either makes a version of the other's writes so far. Such an open takes one more round trip, and its handles are not durable. After 2 s without an acknowledgement, the rule of saves1-2 applies. It also does if a client writes one descriptor's data through a later handle without such a break: Linux when another process, with its own write-only descriptor, starts the writeback, or an unknown client. Those requests are the ones of `TestDeferredCloseDoesNotPublishNextSave`, which must save nothing, so no test can require both.
