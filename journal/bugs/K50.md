# K50: four replayed reads got END_OF_FILE (probably no fault)

- **Found by:** a model's review of the journal and tests of 3c69b17.
- **Symptom:** In the replay of public captures, four reads got `END_OF_FILE` where Samba succeeded. The replay was not kept, so this is a review of the code.
- **Review:** READ returns that status only if it has no byte for a nonzero length, or fewer than `MinimumCount`. That is what MS-SMB2 3.3.5.12 requires, and `smb2.read.eof` passes.
- **Likely cause:** The replay created the opened files first, so they were empty. The reference had `vfs_fruit`, which makes up the 60 bytes of an `AFP_AfpInfo` stream that macOS reads; here it is an ordinary stream.
- **Reproduced from Apple's source** (SMBClient-538.100.12): before it sets Finder information, `smbfs_vnop_setxattr` fills a buffer with defaults, opens `AFP_AfpInfo` with `FILE_OPEN_IF` and reads it.
  A read of that new stream gets `END_OF_FILE` from sitefs, and default bytes from Samba 4.17 with `vfs_fruit`. Both give `END_OF_FILE` for a new `AFP_Resource`.
- **Why it is no fault:** The client ignores that status in its compound of create, read and close, and keeps its defaults. Whether the four reads were these cannot be checked without the captures, and no Mac was run.
