# Open bugs that were known before the testers' finds

The K rows come from the journal and manual of 3c69b17, the `limits` rows from [the limits of the promises](limits-of-the-promises.md), and the `other` rows from a model tester.
The testers' other open finds are the `open` rows of [`scripts.tsv`](../test/regression/scripts.tsv). A K ID that is missing here is fixed, and has a file in [`bugs/`](bugs).

Priority 2 is a loss, wrong answer, leak, crash or hang, and 3 is another broken promise. *Check* is a weakness of the tests.
Each script is an expected failure on real processes: `test/regression/run.py K20`. Unless a row links to a file in `bugs/`, no fix was tried after 3c69b17.

## With a test

| ID | Priority | What a user sees | Test |
|---|---|---|---|
| K13 | 2 | A file is missing in other offices if its save pauses for over 12 s between the delete and the rename. | [`file_vanishes_during_slow_save.py`](../test/regression/known/file_vanishes_during_slow_save.py). The gaps seen after saves of 3 to 4 s need saturated processors |
| [K16](bugs/K16.md) | 2 | A stale editor beside a scanner replaces a colleague's version with no conflict copy. | [`scanned_stale_save_gets_no_copy.py`](../test/regression/conflicts/scanned_stale_save_gets_no_copy.py) |
| [K19](bugs/K19.md) | 2 | One program overwrites another's edit on the same computer with no copy. Partly fixed. | [`second_program_save_gets_no_copy.py`](../test/regression/conflicts/second_program_save_gets_no_copy.py) |
| K20 | 2 | A journal segment that is truncated during a power loss takes acknowledged saves with no report. | [`truncated_journal_loses_saves_unreported.py`](../test/regression/known/truncated_journal_loses_saves_unreported.py) |
| K21 | 2 | After a gateway crash, a second open on a Linux machine saves a mix of two versions. | [`linux_second_open_saves_mixed_file.py`](../test/regression/known/linux_second_open_saves_mixed_file.py). macOS and Windows are untested |
| K22 | 2 | A standby that was off during an outage takes over without the primary's last saves. | [`restarted_standby_serves_old_version.py`](../test/regression/known/restarted_standby_serves_old_version.py) |
| K24 | 2 | With 16 or more unstored files in a directory, later saves can appear without an earlier one. | [`bulk_saves_appear_out_of_order.py`](../test/regression/known/bulk_saves_appear_out_of_order.py) |
| K25 | 2 | Other offices read half a transaction of a database, other than SQLite, that sends no locks. | [`unlocked_database_publishes_half_transaction.py`](../test/regression/known/unlocked_database_publishes_half_transaction.py) |
| K26 | 2 | A Linux machine reads the old version for as long as one of its processes has the file open. | [`linux_open_descriptor_keeps_old_version.py`](../test/regression/known/linux_open_descriptor_keeps_old_version.py) |
| K30 | 2 | A user who got the previous version, and reloads over 5 s later, gets a needless conflict copy. | [`late_reload_makes_needless_copy.py`](../test/regression/known/late_reload_makes_needless_copy.py). Three needless copies in the audit remain undiagnosed |
| K33 | 2 | Without a relay, a connection that dies beyond a proxy delays a save by up to 67 s. | [`dead_upload_delays_save.py`](../test/regression/known/dead_upload_delays_save.py) |
| K34 | 2 | The gateway exits if another program fills its disk. | [`full_disk_ends_gateway.py`](../test/regression/known/full_disk_ends_gateway.py) |
| K43 | 2 | A deleted conflict copy returns when a gateway is restored from an old disk image. | [`old_disk_restores_deleted_copy.py`](../test/regression/known/old_disk_restores_deleted_copy.py) |
| K64 | 2 | Scattered 4 KiB writes upload 22 times their size, and the index never drops its `q` rows. | [`small_writes_upload_whole_chunks.py`](../test/regression/known/small_writes_upload_whole_chunks.py), for the upload only |
| limits-2 | 2 | Of two offices' racing writes to one named stream, the earlier is only in history. | [`stream_race_gets_no_copy.py`](../test/regression/known/stream_race_gets_no_copy.py) |
| limits-3 | 2 | After a restore from a recent disk image, a stale save replaces a colleague's version with no copy. | [`recent_disk_image_loses_load_records.py`](../test/regression/known/recent_disk_image_loses_load_records.py) |
| other-4 | 2 | Opposite resolutions of one conflict at two gateways both succeed, and one is undone. | [`opposite_resolutions_both_succeed.py`](../test/regression/known/opposite_resolutions_both_succeed.py) |
| K36 | 3 | A standby that joined during an outage needs `--force` if the primary fails before the record names it. | [`no_takeover_after_join_in_outage.py`](../test/regression/known/no_takeover_after_join_in_outage.py). The slow takeover in a new volume (seed 50139007) was not attempted |
| K37 | 3 | A restarted standby copies the whole backlog again, with the office unprotected. | [`restarted_standby_copies_backlog_again.py`](../test/regression/known/restarted_standby_copies_backlog_again.py). Not attempted: a takeover with over 150,000 unstored files, and connections that are not reset |
| K38 | 3 | After a crash just as a directory rename arrives, saves by the old path fail. | [`crash_loses_old_directory_path.py`](../test/regression/known/crash_loses_old_directory_path.py), which repeats the race up to 25 times |
| K40 | 3 | A store that stalls for over 3 s fails uncached reads. | [`short_store_stall_fails_read.py`](../test/regression/known/short_store_stall_fails_read.py) |
| K49 | 3 | A rewritten stale lock file, a lost disk or a split pair can cause a needless copy, and a `nolease` mount a needless error. | [`own_stale_lock_makes_needless_copy.py`](../test/regression/known/own_stale_lock_makes_needless_copy.py), for the lock file only |
| K51 | 3 | Offices show different write times for one directory. | [`directory_times_differ_between_sites.py`](../test/regression/known/directory_times_differ_between_sites.py) |
| limits-1 | 3 | Of two racing edits of a document that is named like a lock file, the earlier is only in history. | [`disposable_name_race_gets_no_copy.py`](../test/regression/known/disposable_name_race_gets_no_copy.py) |

## Without a test

| ID | Priority | What a user sees | Why no test shows it |
|---|---|---|---|
| K8 | 2 | Under 1,000 faults, reads were up to 110 s stale. | It needs an overloaded machine. A run on one that was not overloaded had no stale read (other-6) |
| K10 | 2 | A cached file is unreadable in an outage. | Not reproduced on real processes. Both seeds fail at 3c69b17 and pass now, which proves nothing. The trace of 100191526 resembles [K11](bugs/K11.md). In 100576642 a save loses a collision and the outage begins before the winner is fetched; a script of those steps passed, also at 3c69b17 |
| K15 | 2 | Uploads stall for seconds while a store node is cut off, so a lost disk takes more saves. | Not reproduced: in six partitions of 9 s, two of each of three nodes, the slowest of 366 saves was stored in 1.2 s |
| K39 | 2 | Many whole reads of one file of over 100 MB slow a gateway's saves. | Not attempted. It needs 2.3 GiB/s of reads and saturated processors |
| K41 | 2 | After memory is freed, the heaviest users are refused for up to two more minutes. | Not reproduced with 41,000 handles. It needs over 1 GiB of live heap, since `GOMEMLIMIT` cannot lower the threshold |
| K42 | 2 | One slow disk read under a lock can stall an office's feed. | Not attempted. It was read from the code, and needs a delay in one particular read of the index |
| K44 | 2 | A crash between the delete and the create of a save leaves the file only in history. | The gateway has then seen only an acknowledged delete, which must survive, so no test could pass. The row's other claim, that a deleted unstored save misses the history after another site's save, was not reproduced with or without that site's delete, also at 3c69b17 |
| K45 | 2 | The stand-in store can lose an object with two disks. | Not attempted. It is a limit of the testbed, which no deployment uses |
| K46 | 2 | The first release's `gc` deletes handoff versions after 30 days. A restore that is suspended for a whole collection reports an expired version as damaged. | Not attempted. The first is in a released program |
| K47 | 2 | A process that is paused for 14 days with its clocks stopped can rewrite a trimmed feed key. Two gateways with one site name both keep running. | Not attempted. The first needs a machine whose clocks stop |
| [K48](bugs/K48.md) | 2 | Listings are not filtered by access, and GMAC signing is still offered. Partly fixed. | Not attempted |
| K50 | 2 | In replayed Windows and macOS captures, 4 reads got `END_OF_FILE` where Samba succeeded. | The captures are not in the repository, and neither platform is available |
| other-6 | 2 | In the 1,000-fault check, one read found a file missing, two saves had two copies, and one had a needless copy. | One run, not traced and not repeated. The symptoms are those of K13, [K29](bugs/K29.md) and K30 |
| K14 | 3 | Beside bulk traffic, saves took over 30 s to appear. | It needs saturated processors, and the link emulator is the suspect |
| K28 | 3 | Without a relay, a file of well over 300 MB can take over 30 s to reach another office. | Not attempted. It is inferred from 12 to 24 s for 301 MB, and a test would measure the machine's speed |
| K31 | 3 | After a store outage, saves take 5 to 20 s to be stored. | It needs a saturated sequencer |
| [K32](bugs/core1-3.md) | 3 | Hanging reads of 64 intents, or a lost put of a record over 1.8 MiB, delay changes by 10 to over 30 s. Partly fixed. | Not attempted. Both delays were calculated and never seen |
| K65 | 3 | Gateways of commit d954f75 compute another state from the same bucket, and nothing refuses them. | Not attempted. That commit is no release, and the tests do not build it |

## Weaknesses of the checks

None of these has a test: each is a gap in what the tests can show, not a behaviour of the product.

| ID | Priority | What could reach a user unnoticed |
|---|---|---|
| K7 | check | Further rare races: each sweep of a million seeds found 8 to 25 new failures. |
| K52 | check | A file that is missing during a save of over 1 s, which both real-process checkers excuse. |
| K53 | check | A read that is 30 to 60 s stale, an outage read that fails after 5 to 6 s, or a loss by power failure. |
| K54 | check | An endlessly flushed file that takes up to 38 s to be stored. |
| K55 | check | Needless or missing copies in the cases that the simulation's oracle excuses. [K17](bugs/K17.md) added one. |
| K56 | check | Faults outside the simulation: requests that hang over 3 s, SMB, the gateway's wiring, a full disk under the index, data races. |
| K57 | check | Needless copies of a file that also had a real collision, and races of ACLs and directories, which the audit omits. |
| K58 | check | Needless copies in the cells of the desktop matrix that accept either outcome. |
| K59 | check | A regression in the collector's holds, manifest expiry or late-outcome rule, which only directed tests guard. |
| K60 | check | Whatever failed three early runs whose output was not kept. |
| K61 | check | Any fault with Amazon S3, Windows, macOS or the systemd units, which were never run. |
| K62 | check | The differences from Windows behind the [expected failures and skips of smbtorture](../test/interop/smbtorture/expected.tsv). |
| K63 | check | A broken upgrade, if the tests run in a shallow clone, where the mixed-fleet tests skip. |
| K66 | check | A fault in the delta fallback or the floating-address drop-in, or in an earlier fix that has no test. |
