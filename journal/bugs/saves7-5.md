# saves7-5: appends over a closing tag get needless copies

- **Found by:** A model tester of saves.
- **Symptom:** Two offices append to an XML log in turn. Each append replaces the closing tag and writes it again. The log has every row, but gets conflict copies (C36).
- **Cause:** `findPatchOrigin` in `vfs/stale_patch.go` takes the colleague's closing tag for a replaced change, although the write only moves it. It is a regression since 5ca9c28.
- **Fix:** A single write of up to 64 KiB that only moves the end of the file back replaces nothing (`isInsertion`).
- **Test:** `test/regression/run.py saves7-5`.
