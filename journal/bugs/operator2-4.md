# operator2-4: short pauses of a slow link restarted every relayed download

- **Found by:** a model tester of the operator's tools.
- **Symptom:** At 4 Mbit/s with a pause of 1.5 s every 7 s, a read of 9 MiB failed after a minute.
- **Cause:** The fix of [core1-6](core1-6.md) let only uploads wait out a pause.
- **Fix:** Downloads do so too. A reader still gives up in an outage, by the silence of the store.
- **Test:** `link_pauses_restart_downloads.py`.
- **Cost:** A long download leaves a hung relay up to 6 s later.

## The intermittent failure

The script still failed about 1 run in 16, also in CI. We suspected the new prefetch and 27b9bc91, because 16 runs of 9e351ba had passed. That was wrong: of 32 runs at once on four cores, 3 failed at 9e351ba and 1 at b9b7e1f5.

A trace of the session showed a congestion collapse of the TCP pool. The script's link is a proxy that acknowledges TCP itself, so the relay commits the whole file to its buffers at once. It then sent 46 MB for 9.

1. An acknowledgement waits behind the peer's shards on its connection. The gateway counted only acknowledgements as progress. So it replaced connections that were delivering its download, and closed them after 10 s, with their buffered data.
2. A connection that was silent for one timeout had all its shards retransmitted. A pause, or the first turn of twelve connections on a slow link, did that to all of them.
3. A relayed download never reported progress, so the cache's stall timeout of 50 s was a limit on its duration.

Now any frame is progress, and so are a download's bytes. A stall retransmits 16 KiB. The rest follows once the peer has been heard elsewhere for another timeout, and no responsive connection has older frames.

| Rule, in the model of `pool_test.go` at 1 Mbit/s | Bytes sent per byte, worst phase of the pauses |
|---|---|
| Before | Not delivered in 5 minutes |
| Any frame is progress; a second timeout while the peer is heard | 1.36 |
| Also: no older frames at the moment of the retransmission | 1.36, since a pause leaves no responsive connection |
| Older frames restart the second timeout (chosen) | 1.04 |

- **Not tried:** a window over all connections. It would also let a read overtake the queue in such a proxy, but costs round trips on fast links.
- **Result:** 80 of 80 runs pass. In the 48 that were traced, the relay sent 9.5 to 9.8 MB. In one of the others, at a load average of 136, a read failed once and was repeated; that was not traced.
- **Cost:** Beyond its first 16 KiB, the data of a dropped connection is retransmitted about one timeout later. Not measured on packet links.
- **Tests:** `TestPoolSendsLittleTwiceOnASlowLinkThatPauses` and `TestArrivingBytesOfARelayedDownloadAreProgress`, both seen failing.
