# K50: four replayed reads got END_OF_FILE (no fault found)

- **Found by:** a model's review of the journal and tests of 3c69b17.
- **Symptom:** In the replay of public captures, four reads got `END_OF_FILE` where Samba succeeded. The replay was not kept, so this is a review of the code.
- **Review:** READ returns that status only if it has no byte for a nonzero length, or fewer than `MinimumCount`. That is what MS-SMB2 3.3.5.12 requires, and `smb2.read.eof` passes.
- **Likely cause, not confirmed:** The replay created the opened files first, so they were empty. The reference had `vfs_fruit`, which makes up the 60 bytes of an `AFP_AfpInfo` stream that macOS reads; here it is an ordinary stream.
