# K16: an ambiguous save makes no copy (open)

- **Found by:** The desktop matrix.
- **Symptom:** A stale editor with neither handle nor lock file replaces a version that a scanner has read. It is only marked and retained.
- **Cause:** The requests and, in a compressed format, the content equal those of a user who opened the file again.
- **Fix:** None. A copy for every such save was tried: the 1,652 cells then had 198 needless copies in 133 cells, against none. Offices that took turns on a layered or compressed file got one at every turn after the first two. The gateway now logs `version possibly overwritten` with the path and both users; `sitefs conflicts` does not list it.
- **Test:** `test/regression/conflicts/scanned_stale_save_gets_no_copy.py`, an expected failure.
