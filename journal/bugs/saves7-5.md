# saves7-5: appends over a closing tag get needless copies (open)

- **Found by:** A model tester of saves.
- **Symptom:** Two offices append to an XML log in turn. Each append replaces the closing tag and writes it again. The log has every row, but gets conflict copies (C36).
- **Cause:** `findPatchOrigin` in `vfs/stale_patch.go` takes the colleague's closing tag for a replaced change, although the write only moves it. It is a regression since 5ca9c28.
- **Failed attempt:** e88f2e3 spared a single write that only moves the end of the file back. A stale write that undoes a removal looks the same ([saves8-3](saves8-3.md)), so that is undone.
- **Test:** `test/regression/run.py saves7-5`, an expected failure.
