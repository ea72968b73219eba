# pages-3: the page for staff named the deleted backups of closed files

- **Found by:** a model tester, in a browser.
- **Showed as:** Deleted and the search listed a closed file's deleted backup and discarded conflict copy, with author, time and size, to a revoked user.
- **Cause:** the page checked only a deleted file's own last ACL, while history also applies that of its document.
- **Fix:** every name of a deleted file passes history's search for successors, on the index's heads alone (`history/deleted_access.go`). The other path of a renamed version needs read access too. Messages name only what their recipient saved, and are unchanged.
- **Failed attempt:** taking a head with the same document ID for the document. A file that takes a vacated name has that ID too, so its branch and reuse IDs are compared, and otherwise the store is read.
- **Cost:** in an outage, a deleted backup whose document has lost its name is hidden from everyone.
- **Test:** `portal/search_names_closed_files.py`, which failed before.
