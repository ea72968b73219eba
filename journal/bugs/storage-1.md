# storage-1: direct uploads collapsed on a slow uplink

- **Found by** the model tester of storage. 10 of 150 files were stored after 240 s at 10 Mbit/s.
- **Cause:** 32 MiB of puts ran at once. Each assumed 64 KiB/s for itself, and was duplicated and cancelled when it got less.
- **Fix:** Direct puts of entries pass a window that holds about 2 s of the link (`feed/put_window.go`). Hedges and stall timeouts count from the last progress, which includes a draining send queue. The script's three variants stored all files within 90 s, in one run each.
- **Test:** `TestDirectPutsAreSentOnceOverASlowUplink`.
- **Cost:** Without a sequencer, a bulk upload starts with 4 MiB in flight, and stays there while puts take over 2 s.
