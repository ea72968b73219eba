# assumptions2-5: an overwrite from Linux 6.18 or later can publish an empty file

- **Found by:** a tester (a model), on those kernels.
- **Showed as:** after `touch` and an overwrite, every office read 0 bytes, and a cut-off save left the file empty.
- **Cause:** those kernels flush, truncate and close an earlier handle with a deferred CLOSE, before the overwriting CREATE. `truncate -s 0` sends the same requests.
- **Considered, not built:** no handle caching for a write-only open loses the first parallel appends to a log. Withdrawing the empty save undoes an acknowledged close.
- **Test:** `linux_client/linux_truncation_through_cached_handle_publishes_empty_file.py`. It sends those requests, because the guest's 6.1 kernel does not.
- **Partial fix:** that close makes a durable draft, which the overwrite replaces before any other office sees it. If the overwrite is cut off, the file is still empty, but its last content is reported.
  A deliberate emptying from Linux reaches other offices 1 to 2 s later. `TestEmptyingBeforeOverwriteIsNotPublished` failed before. No such kernel was run.
- **Fix:** an overwrite by that Linux computer withdraws the draft, unless it has been published or its data opened. The script and the stricter `TestEmptyingBeforeOverwriteIsNotPublished` failed before.
- **Its cost:** one sync. A deliberate emptying that such an overwrite follows within 2 s is undone if that is cut off, as a delete before a create is.
- **Expected failure:** `linux_client/listing_before_cut_off_overwrite_leaves_empty_file.py` shows what remains.
