# seeds-910122: the first page of a rewrite is saved as a log's append

- **Found by:** `simulate --pairs --smb --seed 910122` at e848deca, which a model ran. df049876 has it too.
- **Showed as:** a version with one page of an unfinished save, and the rest of an earlier one.
- **Cause:** `isLogAppend` saves any Linux write within 8 KiB of the end of a file that was appended to before, also at offset 0 of a small file.
- **Fix:** a multiple of 256 bytes at offset 0 that ends before the end of the file is no append. With 4,096 the script passed, but not the seed, whose pages have 256 bytes.
- **Cost:** none measured. A rewrite in other units is still taken for appends while it is within 8 KiB of the end.
- **Test:** `linux_client/small_log_rewrite_shows_first_page.py`, which failed before.
- **Expected failure for what remains:** `linux_client/small_log_rewrite_shows_unaligned_write.py`.
