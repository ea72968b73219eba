# saves5-9: simultaneous saves in place in one office are mixed

- **Found by:** a model tester of the area `saves5`, whose fuzzer lost an edit this way in 37 of 600 runs. The same seeds failed at 9bee4e9.
- **Symptom:** Two devices write one file in place at the same time, through handles that share write access and take no lock. Both saves are acknowledged, and one is whole in no file.
- **Cause:** Handles with write access share one working copy, as on any file server. A shared database relies on that, and sends the same requests.
- **Fix:** The copy stays shared. `vfs/device_save.go` tracks each device's writes, and preserves them before another device replaces them. At its FLUSH or CLOSE, a rewrite replaces a mix of whole saves, or else becomes a conflict copy (`vfs/overlapping_save.go`).
  Separating the handles at the first overlap was rejected: a database page and the start of a document look alike then.
- **Tests:** `TestSimultaneousWritesInPlace`, `TestInterleavedSavesAreWholeOrFail` and `test/regression/run.py saves5-9`. With more seeds, that generator lost a save in 1,280 of 4,000 runs with two devices, and in 1,112 of 2,000 with three. It now loses none.
- **Costs:** The name can have a mix until the last save ends, and that mix can get a needless copy. It keeps the mix if one save fails or is partial. Preserved bytes stay in the journal until their handle closes.
- **Also fixed:** A stale save flushed its start, and a third device overwrote the file before the rest was judged. The version under both now gets a copy: `stale_saves/flushed_start_of_stale_save_gets_no_copy.py`.
- **Limits:** Named streams, two writers that both lock the file, and overlapping partial updates of several ranges are not separated: the later write wins, as on any file server.
- **Test of the remainder:** `streams/simultaneous_stream_saves_mix.py` passes now. It covers named streams.
- **Final fix:** Each device has its own [write session](../write-sessions.md), also for a named stream.
- **Later fix:** Devices that read each other's unfinished bytes get a file server's result, and [each save is reported](../interleaved-saves.md), unless both lock.
- **Last fix:** An overwrite that has emptied the file, read a colleague's longer save and then written from offset 0 kept that save's tail, with no report. The requests are those of a turn at a shared file, so the name keeps a file server's result.
  The overwrite's own bytes are now reported (`isolateRefill`), and two cases of `TestRules` fail without that. Needless notices in the model's `turns` rose from 175 to 195 of 3,780, and from 86 to 96 of 1,890 with every flush published.
- **Remains:** No report if both lock, if the gateway restarts before the close, or for a device that wrote at most half of the file. The first and the last are the requests of a database. Journaling the second buffer was not tried.
- **Expected failure:** `open_files/locking_saves_in_place_mix_without_report.py` shows what remains.
