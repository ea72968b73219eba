# clients11-4: a stale patch that sets its loaded size adds zeros to a shorter version

- **Found by:** a tester (a model), with random turns at one file. df049876 has it too.
- **Showed as:** the name has a mix that ends with zeros, and there is no copy or notice. The colleague's document is only in history.
- **Cause:** The patch overwrites no changed byte, and a size that undoes a colleague's truncation does not count as a change that it overwrites.
- **Fix:** A patch that extends the file to exactly the size of its device's view, and leaves part of that unwritten, is stale (`restoresViewSize`).
- **Cost:** A program that overwrites a record, and restores its fixed size after a colleague's truncation that it has not read, gets a copy.
- **Tests:** `stale_saves/stale_patch_with_loaded_size_adds_zeros.py` and a case of `TestEachStaleEditorKeepsItsDocument` failed before.
