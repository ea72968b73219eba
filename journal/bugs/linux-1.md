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
- **Remains:** New files still go to the renamed directory.
- **Tests:** `old_paths.txt`, which failed without the fix.

## The open file itself

- **Fix:** After a lookup, a whole save that replaces a file which the device still has open from before the rename keeps a conflict copy of it (`protectContestedOpen`). A save that renames it to a backup does not.
- **Cost:** A Linux or macOS editor that keeps its document open gets one needless copy after such a rename.
- **Remains:** If the file is closed between the lookup and the save, or the gateway restarts, there is only the notice: `old_paths.txt` forbids a copy for the first. New files still go to the renamed directory (`directories/old_path_takes_new_file.py`). The scenario of [tree3-3](tree3-3.md) sends the same requests with another name, so only a name pattern could tell them apart.
- **Tests:** `old_paths.txt` and `directories/copy_by_old_path_replaces_archived_open_file.py` failed without the fix. That scenario had accepted a notice alone.
