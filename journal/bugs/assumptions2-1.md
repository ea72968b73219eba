# assumptions2-1: a Mac's reconnect after an expired break discards its cached writes

- **Found by:** a tester (a model).
- **Showed as:** a mix was saved with no error. The Mac is a model of its client's source.
- **Cause:** the reconnect's response lowered the lease to none, after which macOS drops dirty pages. Only a break makes it write them back.
- **Fix:** a lease remembers the state and epoch from before an expired break of write caching, also across a restart. A reconnect reports those, and the break follows.
- **Cost:** while such a handle is disconnected, a colleague's new writable open ends it.
- **Test:** `macos_client/macos_reconnect_discards_cached_writes.py` and `TestReconnectRepeatsExpiredBreakOfWriteCaching`.
- **Failed attempt:** refusing the reconnect. Two tests of reclaims demand it after an unacknowledged break.
