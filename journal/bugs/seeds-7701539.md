# Seed 7701539: the model forgot a silence of the peer

- **Found by:** `simulate --pairs` at e803a802: a needless copy in turn-taking.
- **Trace:** The link was cut for 1.57 s. A device with a new identity was in a save that had renamed the document aside. The primary dropped its standby 0.13 s after the repair, and the save's next step got the copy that [the manual](../../docs/pairs.md#splits) gives for a version saved around the start of a silence.
- **Cause:** A fault of the check. It excuses that copy only after a real silence, and cleared that fact whenever both members reported protection, which they do for up to 2.1 s of silence. Longer cuts set it again; one that ends just after the lease did not.
- **Fix:** The model keeps a silence for `takeoverBound`. The excuse still needs the member's own suspicion, an unprotected office and a changed identity.
