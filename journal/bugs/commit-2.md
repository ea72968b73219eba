# commit-2: a backlog of one file's saves with a backup was stored serially

- **Found by:** a model tester of the uploader.
- **Cause:** A temporary name such as `x@` was stored for each save, so the tombstone of each put waited for a put that waited for another. No group allows that.
- **Fix:** A new file whose client only makes room for it and renames it needs no put, whatever its name (`uploader/rename_chain.go`). Its destination becomes a plain save.
- **Failed attempts:** Storing any first tombstone alone showed a document as absent, in simulated seed 155. Retiring changes from the middle of a queue is unsafe, since a crash can bring them back.
- **Cost:** Other offices may see a backup arrive without the temporary file.
- **Tests:** `TestBacklogOfOneFileAppearsWithin30Seconds` failed in four of six styles without the fix, and now takes 3 to 10 s of virtual time. `uploads/backlog_of_one_file_with_backup_is_serial.py`.
