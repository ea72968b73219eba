# K26: Linux reads the old version while a process has the file open (open)

- **Found by:** a model's review of the journal and tests of 3c69b17.
- **Symptom:** New opens on that machine read the old version until the last descriptor is closed.
- **Cause:** The kernel gives an existing handle to every later `open` of that path with the same flags, and sends no request for it.
- **Why it stays:** A holder that has read up to an offset and a newcomer that reaches that offset send the same READ on the same handle. So any answer that is fresh for the newcomer gives the holder a mix of two versions. Failing the READ serves neither. The kernel finds the handle by path, so a new file ID would not help. Of the two promises, one version for each handle protects data.
- **What was changed:** Sizes and times on that machine now agree with the version that it reads ([clients-5](clients-5.md)).
- **Tests:** `test/regression/run.py K26`, as an expected failure.
- **Failed attempt:** A READ at offset 0 moved a Linux handle that had read its whole version to the current one. This script and that of [linux-4](linux-4.md) passed.
  But a holder that reads again then gets another version, which `TestUnleasedReaderFollowsOnlySavesOfItsMachine` refuted. It was undone.
