# manual-4: a backup lacks an imported file whose key was overwritten (open)

- **Found by:** a model that checked [the manual's contradictions](../manual-contradictions.md) (X60).
- **Showed as:** Another tool overwrote an imported key, and no `import` followed. The volume served the imported version, and the restored backup could not read the file. The backup's last step reported it. Release df049876 also loses the file.
- **Cause:** The script copies the current object of each plain key, and the file's content is an older version. [K23](K23.md) made that an error instead of other bytes.
- **Fix:** None was tried. The backup would have to copy the noncurrent version and record where it is.
- **Test:** `backup/backup_lacks_overwritten_import.py`, an expected failure.
