# journal-24: after its primary fails in an outage, a standby needs --force (open)

- **Found by:** a model's review of pairs.
- **Cause:** Without the store and its peer, the standby cannot know whether the primary has gone on alone.
- **No fix was built.** A takeover there is the bug [history5-7](history5-7.md). Outages under 5 s now need no command ([outages2-2](outages2-2.md)).
- **Test:** `outages/primary_failure_in_long_outage_needs_force.py`, an expected failure.
