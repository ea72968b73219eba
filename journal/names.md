# Names that Windows tells apart

**Problem.** smbclient copied 16 names that are distinct on Samba, and 11 files remained, with no error. `FoldName` is NFD plus Unicode case folding.
Windows only maps letters one to one. Folded names are object keys in released buckets, so the table cannot change. Names that end in a dot or a space were
listed, but Win32 strips those characters, so `Phase 2 ` opened `Phase 2`.

| Option | Verdict |
|---|---|
| A second fold table behind a format version | Rekeys stored entries, helps only once every office has upgraded, and still equates both encodings of an accent, which Macs need |
| Refuse the second name | Not silent, but the copy lacks the file |
| A conflict copy for every other spelling | Keeps the bytes. But a reference to either name opens the same file, and two directories still merge |
| A separate file for every other spelling | A Mac that sends only decomposed names could no longer reach, and might delete, the wrong one of two identical-looking files |
| **Separate files for different characters; a conflict copy for different encodings** | Chosen |

The second of two distinct names is stored with a suffix that holds a hash of its spelling, so every gateway finds it without an index, and an old gateway sees an ordinary file.
A listing shows a name without its suffix, or with its escapes, only after checking that this name resolves to the same entry. That one check covers every collision.
Hiding the suffix matters: a mirroring tool that deletes after copying would otherwise remove the file as extra.

For encodings, the load record holds a hash of the spelling of the whole path. Comparing only with the stored spelling would have made a copy each time that a Mac
rewrote its own export inside a directory that a PC had named.

An ASCII name skips the lookup of its variant when its key is empty, because every create would pay for it. The test showed the cost: deleting the file with the kelvin sign
made `3000K.pdf` unreachable by that name. A tombstone with a non-ASCII name now triggers the lookup. Without one, as for a directory, the name is listed with its suffix.

**Alternate names.** MS-FSA allows `OBJECT_NAME_NOT_FOUND` for a file without a short name, but clients such as smbclient's `allinfo` ask for it before anything else.
So the name is derived from a hash, and resolved by a bounded scan. Listings omit it, so that applications do not come to open files that way.
