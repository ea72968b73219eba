# Seed 35001321: a closed save is lost after a colleague's computer has read it unfinished (open)

- **Found by:** `simulate --smb --seed 35001321 --count 1`, which fails at d9ec4aca, in 1 of 1,500 seeds. It also fails there without `isolateRefill`. At df049876 the seed passes, but other changes since may make it a different run.
- **Requests:** A Mac loads a file through a writable handle. A Linux client of its office rewrites the file in place, and neither flushes nor closes yet. The Mac reads that content through the same handle, and then saves an edit of the first version and closes. Linux closes.
- **Result:** The Linux save is acknowledged, and is in no file and no version.
- **Likely cause, from the trace only:** The Mac has read every byte before overwriting it, which is a turn at a shared file, so the sessions keep nothing. The read was another program's.
- **Not tried:** Any fix or reduction. The Linux session's content could be kept as a reported version if it closes after being wholly replaced unflushed.
- **Why a fix needs care:** By reading, `keepReplacedVersion` keeps only bytes that the overwriting device has not read. Two users of an unlocked database send these same requests at every turn, so keeping the content must not give them a version for each. Run `testbed/interleaving` on any fix.
