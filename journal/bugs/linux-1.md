# linux-1: a new directory of an archived one's name overwrote the archive

- **Found by:** a model tester of Linux clients.
- **Symptom:** `mkdir -p current` and a copy wrote into the directory that another office had renamed from `current`.
- **Cause:** Linux looks a name up before it makes it, and the old name existed for 30 days for any admitted client.
- **Fix:** An alias records the files that each client had open at the rename. Its name answers a lookup only while one of them is open. A client that has found a directory by an old path can replace or remove only those files, their backups and its own later files (`vfs/old_path_use.go`).
- **Cost:** Clients that look up each component cannot save by the old path once they have closed those files. After a lookup, the save of another file there fails.
- **Remains:** While such a file is open, `mkdir -p` and a copy send an editor's requests: new files go to the renamed directory, and the open file itself is replaced. So an open that can change that file gives a notice, also for an editor.
- **Tests:** `old_paths.txt`, `linux_client/linux_reused_directory_name_overwrites_archive.py`. One scenario now expects "not found" instead of "path not found" for the listing of an old name.

## New files after a lookup

- **Fix:** If a client that has been told that the old name exists creates a file there, and that still exists 12 s later, the directory is reported. A crash in between loses the report.
- **Failed attempt:** Refusing such names made saves fail ([tree3-3](tree3-3.md)).
- **Cost:** A Save As by the old path is reported too.
- **Remains:** New files still go to the renamed directory. The open file itself is replaced with a notice. A copy there would be needless for every editor, which `old_paths.txt` forbids.
- **Tests:** `old_paths.txt`, which failed without the fix. `directories/copy_by_old_path_replaces_archived_open_file.py` is an expected failure.
