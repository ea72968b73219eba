# seeds-1310000407: after a save was refused for lack of space, the next one opened an older version

- **Found by:** `simulate --smb --seed 1310000407` at a1126705, which a model ran. It was 1 of about 3,000 seeds.
- **Showed as:** a WRITE and its CLOSE got `DISK_FULL`. The device then read the current version, but its next open for writing had the version of the refused save, and a reader beside that open got it too, 36 s after it was replaced.
- **Cause:** not traced. The trace fits a session that could not be discarded while the journal was full. The seed takes another course at 08823111, so it is unknown whether a fix caused it.
- **Test:** none: any change of the product changes what the seed does.
