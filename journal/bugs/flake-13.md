# flake-13: `doctor` took one reset connection for an error

- **Found by:** a full run of the checks under load.
- **Showed as:** `TestInstalledProgramRunsTheMainJob` failed once: MinIO reset the connection of the delete in the check of permissions. Why it did is unknown.
- **Cause:** `doctor` sent that request once, and the HTTP client repeats only reads.
- **Fix:** its put and its delete are repeated once if they get no answer.
- **Cost:** none.
- **Test:** `TestOneResetConnectionIsNoProblem`, which fails without the repeat.
