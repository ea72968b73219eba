# journal-10: a save mixes if a colleague builds on it and the gateway restarts

- **Found by:** The simulation's SMB seeds; see [failed SMB seeds](../failed-smb-seeds.md).
- **Symptom:** A save that had written some bytes continued on top of the colleague's.
- **Cause:** Recovery dropped the log of a session whose writes another flush had built on, and had no overlay. An earlier fix covered only empty sessions.
- **Fix:** The [state of the sessions is journaled](../session-state.md), which also gives the cost.
- **Test:** `TestRestartKeepsSaveThatColleagueBuiltOn`.
