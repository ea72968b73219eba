# leads-3: deleting the duplicate of a half-stored rename loses the file

- **Found by** the model tester of leads. A site was cut off between the two puts of a rename. A colleague saw both names and deleted the new one, and the tombstone then removed the old one.
- **Cause:** Each site removed one name because it saw the other.
- **Fix:** A delete of a destination whose source still shows the same file first saves the source again (`replica/rename_source.go`). That save outranks the tombstone in either order. It keeps its data ID and yields to any edit of the document. A first attempt made it a new edit, which in the simulation brought old versions back and doubled conflict copies.
- **Test:** `holders.txt`.
- **Cost:** Both names still show until the renaming site returns, and for 2 s otherwise. A file that is deleted elsewhere in that time keeps its old name. Both gateways need this release.
