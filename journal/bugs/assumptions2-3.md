# assumptions2-3: a remount loses answered writes

- **Found by:** A model tester of the product's assumptions.
- **Symptom:** After a file system shut down and was mounted again, a handle was reclaimed without its last writes.
- **Cause:** The boot ID stood for the page cache.
- **Fix:** The proof includes the inode number of the file system's directory in sysfs, which ext4, XFS and F2FS make at each mount. Other file systems still have only the boot ID. Cost: a kill directly before this upgrade counts as a power loss.
- **Test:** `test/regression/run.py assumptions2-3`.
- **Second fix:** Btrfs has such a directory too, under its UUID. The script with `--btrfs` read `BaBB` before and passes now, in one run each on Linux 7.3. It has the same cost.
