# history10-10: a standby refuses durable handles if its primary returns at once with an empty disk

- **Found by:** a model tester, in a recorded history. df049876 has it too.
- **Shows as:** write through a durable handle at a protected primary, kill it, delete its state directory and start it before the standby's 1.7 s of silence are over. The standby serves, but the reclaim fails with `UNEXPECTED_NETWORK_ERROR`, and the log says "answered requests of the handle may have been lost".
- **Probable cause:** `mayPeerHaveAnsweredAlone` in `pair/provenance.go` is true for a connected peer with another timeline, which includes an empty disk. Such a peer cannot say whether it went on alone.
- **Test:** none, since the start races the standby's timeout. In 12 takeovers, the 8 whose primary was back within 1.8 s failed, and the 4 that took 1.8 s or more passed. df049876 failed 4 of 6. With the disk kept, all 6 passed.
- **Fix:** none was tried.
