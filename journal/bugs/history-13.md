# history-13, clients-18: an undo through an open handle was dropped

- **Found by:** A model tester of recorded histories, and one of clients.
- **Symptom:** An editor flushed version 2, another office edited that, and the editor saved the bytes of version 1 again. That save was under no name.
- **Cause:** A write that restored what the handle had first opened counted as no edit, for viewers that stamp a header and restore it.
- **Fix:** It is an edit of the version in between. The two promises conflicted, and the one that protects data holds. If the undo is a partial write, or races the other edit, it becomes the copy and the other edit keeps the name.
- **Test:** "an undo through an open handle is an edit" in `test/scenarios/testdata/kept_evidence.txt`. The two scenarios of a viewer with a published stamp, in `evidence.txt` and `merge.txt`, now expect the copy.
- **Cost and limits:** Such a viewer causes a needless copy if a colleague saves while it is open.
