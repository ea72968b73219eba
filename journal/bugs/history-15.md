# history-15: a file's ID changes when a rename and a rename back are stored

- **Found by** the model tester of history.
- **Cause:** The edit under the intermediate name and the rename back were stored as one group, whose outcomes applied in no defined order. The edit came last, and took the file ID back.
- **Fix:** Outcomes that apply together and share a file ID apply in the order of their save times.
- **Test:** `identity.txt`, `open_files/file_id_changes_when_stored.py`.
- **links3-5:** A model tester still changed the ID behind a backlog, with a save after the rename back. The view dropped the previous names while the file was stored at its name, although a pending rename would take it away. It now keeps them.
- **Cost:** It changes the apply function, so it needs format version 3.
