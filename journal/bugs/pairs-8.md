# pairs-8: `drain --disconnect` caused a takeover

- **Found by** the model tester of pairs.
- **Cause:** A delayed sync of the closed `unflushed-writes` counted as a failed disk.
- **Fix:** A sync that `Close` has overtaken is no failure. A first attempt that matched `fs.ErrClosed` failed, because a raw descriptor returns another error.
- **Test:** `TestDisconnectingDrainCausesNoTakeover`.
