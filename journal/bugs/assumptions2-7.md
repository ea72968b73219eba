# assumptions2-7: migrate from another Unix server discloses private files

- **Found by:** a tester (a model).
- **Showed as:** from ksmbd, a file of mode 0644 in a closed directory became readable.
- **Cause:** every server without Samba's signature was taken for Windows.
- **Fix:** it is taken for Unix, and that is a problem, unless `--source-type` says which it is. Cost: a migration from Windows needs that flag.
- **Test:** `migration/source_of_unknown_type_is_restricted.py`, with a gateway as the source. The tester's script needs Linux 7.3, and was not rerun: the ksmbd of 6.1 crashed in it.
