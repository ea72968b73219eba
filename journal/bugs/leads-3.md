# leads-3, pairs1-3: deleting the duplicate of a half-stored rename loses the file

- **Found by** the model tester of leads. A site was cut off between the two puts of a rename. A colleague saw both names and deleted the new one, and the tombstone then removed the old one.
- **Cause:** Each site removed one name because it saw the other.
- **Fix:** A delete of a destination whose source still shows the same file first saves the source again (`replica/rename_source.go`). That save outranks a pending tombstone. After a stored one it becomes a conflict copy, since no version may return. It keeps its data ID and yields to any edit of the document. A first attempt made it a new edit, which in the simulation brought old versions back and doubled conflict copies. A second model tester evaded this by a tag or a rename before the delete. So the renaming site also keeps the old name if it finds the file deleted, and looks again after an outage. Undoing a stored tombstone instead failed 9 of 4,000 seeds.
- **A reused old name:** If the renaming site has put another file there, the renamed one becomes a conflict copy before the tombstone is stored. An outage also cancels the puts that are chained behind such a tombstone, since they repeat it.
- **The end of an outage:** `holders.txt` still lost the file in about 1 run of 50. The site waited for the end of the feed only if the name's own plan had met the outage, and a gateway counts as current a little before that.
  The uploader now notes every outage, and stores no such tombstone until a record of its own has come back.
- **A changed duplicate that is deleted in an outage:** The renaming site could not see that delete, and the deleting site had lost the link to the source with the change.
  At format version 3 a row `m` now names the source until its next version. A first fix kept that in memory, which missed restarts and changes at a third site.
- **Test:** `holders.txt`, `renames/changed_duplicate_of_half_stored_rename.py`.
- **Cost:** Both names still show until the renaming site returns, and for 2 s otherwise. A file that is deleted elsewhere in that time keeps its old name. The renaming gateway needs this release.
  Test of that row: `renames/restart_forgets_half_stored_rename.py`.
- **Limit:** At format versions 1 and 2, a changed duplicate stays only in the history if the renaming site stores its tombstone without having seen the delete.
  `remaining/format_2_forgets_half_stored_rename.py` is an expected failure.
- **Not a bug:** If two sites each delete another of the two names, the file has no name. Both deletes were acknowledged and of content that the user had, as with any two equal files, and the history of both names retains the version.

## Two sites each delete another name

- **Fix:** The save that keeps the source now also outranks a racing delete of it, not only the rename's tombstone (`cancelsRename`).
- **Cost:** If both users meant to delete the file, it stays once.
- **Test:** `holders.txt`, which failed without the fix.
