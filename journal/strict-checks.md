# Restoring the checks

Several limits and excuses had been loosened after runs failed. Each new case in the checkers' own tests for K52 and K53 was seen to fail on the old checker.

| ID | It was | Now |
|---|---|---|
| K52 | Both checkers excused a missing file after any save of over 1 s. `check` did so until the site saw a later save | Only after a save that failed or took over 12 s, and only until that save or its retry is due |
| K53 | A save that no third site read had 60 s to appear, and a read in an outage 6 s. A lost disk excused 10 s of saves | 30 s from the acknowledgement, 5 s with the open and close, and 5 s |
| K54 | An endlessly flushed file had 38 s to be stored | 8 s, while the flushes continue |
| K56 | The simulation missed six kinds that testers found | A theme renames a file that is open, tagged and saved through a reused temporary name. Six probes each have a mutation that undoes a fix |
| K56 | `check` missed the same six kinds | It has a probe for each. Four fail reliably on real gateways that are built with the mutation |
| K57 | In `check`, any collision of a file justified every later copy | Only one that was not yet due at the copy's site |
| K58 | Cells that accept either outcome needed no report | Without a copy they need one, and three behaviours need the copy |
| K63 | The upgrade tests skipped without the released commits | They still do in `make test`, and `.ci/run` fails |

## What did not work

- The random theme alone found none of three undone fixes in 2,500 seeds each: an open handle's document, a stream across renames, and a cycle of uploads. Hence the probes.
- In `check`, two versions of the probe of a handle across a rename passed with their mutation, the second in 10 runs. The mutation that allows cycles among uploads failed only in the ninth run, which is too rare for CI.
- Requiring a *later* colliding save for each copy failed on a correct run. When a queue's first save loses, the later ones of its line follow it into the copy.

## The excuses

A model tester who wrote none of them judged the simulation's by reading, and ran 306 cells of the desktop matrix.

| Excuse | Verdict |
|---|---|
| A file is being created from the start of its open. A traveller's or old disk's save without its parent is a race. Flush probes wait for collectors | Allowed by the promises |
| Deleting an unread conflict copy makes no copy. A user's later unloaded save supersedes that user's copy | Allowed, but wider than needed: the first also excuses a copy that changed after its load, and the second ignores the client GUID |
| A turn may make a copy after an older version was served, or under a new GUID after a lost disk | The first hides K30. The second is allowed, except for two gateways with one name (K47). Neither is reset, so each excuses every later copy of its file |
| An old disk may repeat a save that was stored as a conflict copy | It hid K43, and is removed |
| Directory times are not compared | It hides K51 |
| Cells of the matrix that accept either outcome | They hide K16, K19 and K49, and hid the new edits2-6 and edits2-7 |

## Checks that are weaker than the manual

Model testers who wrote none of these changes judged them so, and they were not tightened (K55). The first two excuse only needless copies.

| Check | Weakness |
|---|---|
| The simulation's excuse for a copy in a pair ([seeds-2](bugs/seeds-2.md)) | It covers any member with a split time, ignores when a version arrived, and covers saves up to 5 s before a takeover. Without those 5 s, 1 of 1,000 pair seeds fails: 430 |
| `isTagged` | It accepts any tag |
| The scenario that the third fix of [K19](bugs/K19.md) changed | Its old input now expects a report |
| The mutation for the probe of flushes in `check` | It also removes the check of [stale patches](bugs/core6-1.md), which protects the same edit. The simulation and a scenario still guard the rule alone |

## Contradictions between documents

A model tester tried 14 of the 16 on the product; the other two are about the text alone.

| Subject | Result |
|---|---|
| Mkdirs, renames and deletes beyond `journal.max_records` | Broken: [operator2-6](bugs/operator2-6.md), open |
| Every save can be listed (two rows) | Broken: [operator2-7](bugs/operator2-7.md), partly fixed |
| Order within a directory; never discarding an edit; never a mixed file in a pair | Broken by K24, by K20 and limits-1, and by pairs-2. The last three are partly fixed |
| One copy for each editor | A restart starts a second copy, as the manual says. Nothing is lost |
| A handle's one version, waits for the bucket, slow requests | Broken: [promises-1 to promises-3](bugs/promises-1.md), open |
| Inheritance of imported files, names that `import` changes, runs with power losses | The product is right, and the sentences were corrected |
| Flushes (two rows), and the commands that print JSON | The documents agree |

## Tests that changed after 9e351ba

A model that wrote none of these changes read every modified or deleted test, script, scenario, harness, oracle and mutation up to 2d3e610e. The verdicts are model-labelled.
Where a demand looked weaker, it ran the old text on the new product. It ran no mutation, interop test or upgrade test, and did not review the new files.

Most weakenings left the assertion alone and changed the input: another fault, an added read, an added session ID. Running the old text found them; comparing assertions would not have.

### Weaker, and the product fails the old demand

Each became an expected failure in `test/regression`, and its control passes; all scripts but that of edits2-8 are marked as fixed now. 9e351ba meets all but the last.

| Bug | Change of the test | What the old demand shows | Script |
|---|---|---|---|
| clients6-4 | A kill became a fault that loses the handles | After a plain kill, `open(O_TRUNC)` beside a cached write gives colleagues zeros and that block | `linux_client/linux_overwrite_after_kill_saves_cached_writes.py` |
| K21 | The client now names its previous session | After a power loss, a client that names none continues its save without the lost writes | `damage/reopen_without_previous_session_after_power_loss.py` |
| pairs-2 | A Mac now reconnects a durable handle | Late in a split, its open by name is accepted. That needs a handle that is not durable; no Mac was run | `macos_client/macos_reopen_by_name_late_in_split.py` |
| kill-1 | `TestWriteCachingExpires` was deleted | A writable handle keeps write and handle caching until its first WRITE, so nothing bounds how long a client may hold a closed save. Whether Windows does so is unknown | `open_files/cached_write_and_close_have_no_timeout.py` |
| saves1-8 | The save in place became an overwrite | A lock conflict leaves `AAAABBBB`. That is a file server's result, which spec-2 demands, but the replaced version is not reported | `conflicts/lock_conflict_mixes_save_in_place_unreported.py` |
| review-1 | The expected read changed | A handle with nothing unflushed reads its own content after a colleague's closed save | `open_files/displaced_writer_misses_closed_save.py` |
| review-2 | The expected content changed | A file that is emptied after a colleague's locked update ends as zeros and that update. A file server leaves it empty. `TestEmptiedLogContinuesAtEitherEnd` pins the same behavior | `open_files/emptied_file_regains_unlocked_write.py` |
| pairs1-1 | Four tests of splits read the file first | An isolated primary refuses a write in place to an unread file, although saves must be accepted in an outage. It is the price of pairs-2's fourth fix | `pairs/isolated_primary_refuses_unloaded_write.py` |
| edits2-8 | A control lost its rename | A cached file that another office changed and renamed is unreadable in an outage. It is the price of that bug's fix | `outages/changed_and_renamed_file_is_unreadable_in_outage.py` |
| K20 | `TestMissingJournalSegmentsAreReportedByPath` expects a report instead of the file | Lost journal segments now also take large saves, whose first MiB they hold. The loss is reported | `damage/lost_segments_take_large_save.py` |
| clients6-14 | See the next table | After a power loss, only the first attempt to resume is refused. The second gives `OOOONNNN` | `linux_client/linux_second_resume_after_power_loss_mixes_versions.py` |

### Weaker or unable to fail, and restored

| Test | Verdict | Repair |
|---|---|---|
| `linux_resumed_copy_mixes_versions.py` | Unable to fail for its bug: without its precondition the copy succeeds, and nothing is resumed | A variant with a power loss has the precondition again |
| `TestExclusionGuardsWrite` | Lost when its file moved | Restored |
| `TestLinuxCachesFileAfterItsOwnRename` | Deleted with its neighbor's mechanism | Restored |
| `small_document_with_lock_name_gets_no_notice.py` | A notice is the agreed default, but only names in a listing were counted | It also reads the replaced edit |
| "initialized records", the two tests of emptied logs, the checker's 5 s for a failing read under throttling | Weaker | Their authors restored them |

**Not repaired:** [seeds-12](bugs/seeds-12.md) is open and has no expected failure. Its seed shifted and passes, so the script could not fail and was deleted.
`TestCopyThatLosesItsNameLeavesTheOtherCopyUnchanged` replaces it and fails on 9e351ba, but covers one cause, and another instance has occurred. No new seed was searched for.

### Justified

| Change | Reason |
|---|---|
| Overlapping, truncated and aborted saves in `smb/files`; `discarded_writes.sh` | They demanded an error or a cut-off save, and now demand the exact whole contents. A new `drain` fault keeps the error path |
| The other tests of lease timers, the drain and withheld leases; `unrelated_merge_aborts_durable_handle.py` | Their mechanism is gone, and `handle_caching_test.go` and `possible_loads.txt` demand the outcome |
| A reopen succeeds and its write fails | The mix is still refused, in one more case |
| `linux_overwrite_empties_file.py` and `linux_rename_admits_lost_writes.py` lose the handles | Run with a kill, the first saves its whole content, and the second's rename is refused beside the surviving handle |
| `deferred_close_publishes_partial_save.py` withholds its acknowledgement | The old text fails, but a CLOSE after the acknowledgement is the request of clients2-25, which has its expected failure |
| A lock conflict spares other writes; a shared handle pins listings; cut-off saves do not expire | spec-2, spec-6 and spec-9 demand the opposite of the old tests. spec-6 costs a Windows reader with such a handle fresh listings |
| A Linux rename replaces a read-only file | It checks the content too |
| Old disks start with the store reachable | restore-1. The load record is still lost, and the assertions are the same |
| A tag that races a delete gets a copy; one more report in `kept_evidence.txt`; a read in `stream_conflicts.txt` | More edits are kept or reported, and the results are exact |
| Mixed clusters of formats 1 and 2 | They became tests of the upgrade. Two scenarios of format 1 were dropped; both also fail on 9e351ba at format 3, one with a needless copy |
| `reinstate`, `copy-manifest` and an administrator in the set-up; the default of `export` | New documented steps and defaults, with the same assertions |
| `TestDuplicateBehindAGapInTheSeriesIsRemoved` waits 2 s, not 5 s | With 5 s, 16 of 40 runs fail. Each has removed the duplicate, and only the surviving copy's number differs |
| The kernel test of pairs empties the old disk after the takeover | Before it, no handle could be reclaimed. The kernel's error path after a takeover is no longer run |

### As strict

| Change | Evidence |
|---|---|
| `returned_file_gets_new_id.py`, `long_gap_without_listings_forks_feed.py` | Their timing changed as they became `fixed`. The new texts still fail on 9e351ba |
| The simulation | It lost three excuses of format 1. The probe of reclaims takes a seventh of the seeds from the other probes |
| The checker | Only the new faults have new excuses. Throttling counts as an outage, so freshness is not checked during it |
| Mutations | None was removed, and each still demands its old failure. Two remove more code, since their rule is now enforced in more functions |
| The rest | Moved, ported to a new interface, synchronized with a background task, or extended |

`TestPairLosesNoSave` now accepts [the notice about two programs](bugs/K19.md), only if a retry has loaded one content twice. Another model read that change and accepted it, and its narrower condition is in place.

### Changed after that review

The reader of the next section gave the verdicts.

| Test | Change | Verdict |
|---|---|---|
| `pending_delete_comes_undone.py` | The old demand holds for a system stream. A user's stream must be in a conflict copy, as in `tag_undoes_delete.py` | As strict: both cases have exact results |
| `split_discards_local_state.py`, `open_without_read_permits_mixed_file.py` | The client reads the file first. The old input fails, which is pairs1-1 | The first passes with its old input again, which is restored. The second logs on during the split, so its old input still fails. `header_read_permits_mixed_file.py` has the same read |
| `emptied_file_regains_unlocked_write.py` and its Go test | They demand the empty file and a report, over SMB | Stricter |
| The probed mutation "a stream follows the renames of its file" | It also removes the copy of orphaned streams, which kept the probe's tag | Justified. The simulation's mutation still removes the rule alone |
| The mutation "cycles among uploads are ended" | Its probe no longer makes a cycle, for a reason that was not traced, and none of 40,000 seeds failed. One of about 10,500 generated races does, in 16 of 16 runs, so that scenario now guards the same edit. `stuck_journal_drains_after_upgrade.py` fails with it too | As strict for this rule, by reading. The seeds no longer cover cycles |

## Tests that changed after 3f54fdf7

A model that wrote none of these changes read the changes to existing tests, scripts, oracles and harnesses. The verdicts are model-labelled. It ran no mutation, and nobody has checked its own repairs.

### Weaker

| Change | Repair |
|---|---|
| `TestDocumentWithTemporaryNameIsNotRedirected` waits 5 minutes, and the scripts of saves1-3 and saves3-9 accept exchanged names | The fix of [history-2](bugs/history-2.md) needs that, and prevents the greater harm. The old demand is an expected failure: `renames/document_with_temporary_name_is_exchanged.py` |
| `TestCompactionChangesNoMerge` failed, and was made to ignore overwritten versions | Compaction does drop that report. The old demand is an expected failure, review-3: `open_files/compaction_drops_report_of_mixed_save.py`. It was [fixed later](failed-smb-seeds.md#review-3) |
| The SMB oracle counted a closed save as kept if one of its pages was in an excused mix | A report must hold the whole save. Seeds 1 to 1,500 give the same results |
| It excused every empty file once a save of any file could be partial | Only that document's |
| `TestColdWorkloadsMeetTheirLimits` failed with 1,630 MB of waste, and its limit rose from 1,611 to 1,761 MB | Restored later, with [a test of the target](pattern-prefetch.md#limiting-the-waste) |

The SMB oracle still skips its checks of mixes and own saves for a descriptor whose client has left a break unacknowledged, and does not count those.
After seeds failed, its excuses for three open bugs were extended from reads to caches, and its Linux model got the kernel's FLUSH in a truncating open. Both are justified, but the second shifted five untraced failing seeds, which now pass.
Its mutation of incidental CLOSEs was replaced because no seed failed.

### As strict, or justified

| Change | Reason |
|---|---|
| The regression harnesses share their checks and launcher | Each script's names were resolved before and after. Only `check`, `require`, `make_content` and the launchers have other definitions, and there is one list of failures. A timeout in stopping a cluster exited with 1, like an expected failure; it is now a harness error |
| `TestTruncationSparesFlushedSaveThatStartsAgain` expects no copy of a save that the writer has read | That is a file server's result, and stricter than at 9e351ba |
| The interleaving checker's *reported mix* | It admits a mix after one device's read, but demands each save whole, which *mutual mix* did not |
| `UNPROVEN_SAVE` in six scenarios and `TestDecide` | The two scenarios in which it replaces a notice have none under 9e351ba's rule. One scenario now accepts a needless notice, which is K19 |
| `TestReopenByNameFailsAfterAnotherClientsSave`, `TestOnlyASessionThatBeginsInASplitIsSuspected` | Each refuses one more mix, and demands a needless error that the known issues list |
| Two scripts mark their huge files as sparse | A file that cannot fit is now refused when its size is set. Their contents and assertions are the same |
| `exchanged_names_fail_file_manager.py` checks a rename's status | It has the same demand, and a refusal is now a failure instead of a harness error |
| Comparisons omit `ResponseTime` | The field is new, and differs for each response |
| `TestMissingJournalSegmentsAreReportedByPath`, `TestPairLosesNoSave`, tests that were skipped | Stricter |

### Trade-offs in the product

| Change | Verdict |
|---|---|
| [check-7](bugs/check-7.md) gave an overtaken save a notice instead of a copy | **Undone.** A real collision lost the copy that 9e351ba makes, on real processes. That rule's two scenarios now demand the copy, and its `TestDecide` row is deleted |
| Unproven saves are not reported before format version 4 | Kept. By reading, 9e351ba's condition for a notice equals `isSuspect` without `holdsDocument`, which still gives one in every format |
| New sessions are suspect for as long as a peer is silent ([pairs1-1](bugs/pairs1-1.md)) | Kept, and listed as a regression. It refuses saves that a file server and 9e351ba accept, also in an outage. The same requests can continue a save from the peer, and an error is safer than a mix. 9e351ba chose by a timer and a client fingerprint |
| A displaced save that reads and goes on is a reported mix | Kept. The users of a shared file send the same requests, so the name gets a file server's result |
| Groups on a slow store can reorder saves | Kept, but as the open bug order-2 and not as a limit. Without groups, a slow store alone breaks the 30 s. The reordering also needs a race and a cut-off, and is between files |
| Throttled reads fail after 4 s | Kept. The manual promises an error within 5 s |
| [K50](bugs/K50.md) was closed without its captures | The cause is plausible, not shown. It is listed as an unconfirmed lead |

Three timers of these changes touch data, and none deletes a stored version. The 5 minutes of exchanged names, with the pattern of temporary names, decide which of two files a delete or rename acts on (history-2).
`maxReopenDelay` and a test for Linux decide whether a late reopen is checked for other data. `writeCachingTimeout` only bounds how long a client can hold a closed save.

## Tests that changed after b9b7e1f5

A model that wrote none of these changes read them. The verdicts are model-labelled. It ran no mutation, and nobody has checked its own repairs.

### Weaker

| Change | Repair |
|---|---|
| The manual's exception to the order of saves was extended to a conflict "at the name of its backup", and order-2 was closed | **Restored.** That case is the rest of order-2. With cut-offs at nine times, a slow store reordered the saves at two, and a fast store at none. `feed/slow_store_reorders_saves_after_backup_race.py` failed until it was [fixed](store-throttling.md#a-race-in-a-group-order-2) |
| A `TestRules` row gained a flush, and no row kept its old steps | The old steps are a row again. They now demand two whole files, where they accepted a reported mix |
| `linux_reset_in_mid_send_fails_copy.py` connects through a relay that forwards a FIN as a FIN | Justified: the old path turned every FIN into a reset, which no server can avoid. The script also compares the content now. No script shows the rest of [reclaim-1](bugs/reclaim-1.md), a real reset, which the known issues list |
| The rolling upgrade hides the copies of backups that 9e351ba makes ([check-8](bugs/check-8.md#the-test)) | Justified: no change to this release can prevent them. Both branches of `stageConflictCopy` set `shown_time`, so none of its copies in this release is hidden. Only the two rules for copies skip them. A needless copy that this release provokes in 9e351ba would be hidden too, if it is of a backup |

### As strict, or justified

| Change | Reason |
|---|---|
| The Mac model sends the AAPL context in every CREATE | The server keeps one flag for a session, so that equals a context at each mount and reconnect. The oracle lost an excuse. No seed covers a Mac that omits the context |
| Queues of 32 to 40 saves became 256 to 264 | Each keeps its distance from the limit of one put. `countFitting` has one more case |
| `TestCompactionChangesNoMerge` includes overwritten versions | Stricter: it is the demand of review-3 |
| `TestRansomwareProcedure` looks for the user in the handles, and then waits until no editor is listed | The list of editors is new, and arrives from other offices |
| The load weights sites by their users, and the floor uses the sender's uplink | Both are unchanged for profiles with equal sites and symmetric links |
| `TestColdWorkloadsMeetTheirLimits` allows 150 MB less waste | Stricter |
| Two outage scripts slow the store until their partition | That only makes the precondition hold. Their checks are the same |
| `truncated_journal_loses_saves_unreported.py` restores the mirror's bytes and not its size | The mirror is now overwritten in place, so a truncation would lose nothing |
| `TestCompareUnpacked` lost two rows in which a turn continued an insertion | Such a save now keeps the verdict of its packed bytes, which keeps more |
| Its turn right beside a deletion now expects the packed verdict | The product keeps more there. `TestTurnFarFromADeletionIsCurrent` has the old demand at a distance |
| `linux_tail_stops_at_first_version.py` mounts with `actimeo=0` ([sessions-3](bugs/sessions-3.md)) | The one failed output that was read had every row, repeated, which fits the kernel's cached size. The check is the same, and now sees each size that the gateway gives. No script covers `tail -f` on a default mount |
| `failed_successor_restores_temporary_file.py` waits up to 30 s for the temporary file ([pairs-7](bugs/pairs-7.md)) | The wait is no precondition, so a fixed product still passes. The check is the same |
| A `TestRules` row got scattered writes for its mutation | Its old steps remain as a row |

### Bugs that the review of that work found

| Bug | How it was shown | Result |
|---|---|---|
| Unpacked comparison turned a stale save's copy or notice into an unproven save | Files from LibreOffice: a `.doc` whose colleague changed only the title, and 4 of 6 workbooks that another program had written | Fixed. All seven keep their verdict |
| It took a stale save for a current one if both editors shared a change beside repetitive cells | 5,668 generated stale saves: 136 lost their notice or copy, and 115 became unproven | Fixed, [except for saves that equal a turn](unpacked-content.md#results). `CompareContents` has the same weakness for plain files, which was not measured |
| The close of a partial write to an uncached named stream failed in an outage, because its write ID was hashed | `stream_resize.txt` in the scenarios | Fixed |
| A superseded save could omit a stream whose bytes equal those of another | By reading | Fixed, with no test |
| A mutation quoted a line that had changed | A search for each quoted line | Fixed |

Six runs of 70 to 90 s on real processes found no other. Three offices made about 3,900 saves with Save As, small edits, server-side copies and streams, beside a looping `gc` with a retention of 1 s, partitions, and killed and paused sequencers.
Two runs could also kill gateways, and in two others `gc` deleted about 1,000 packs. Every read and the final contents were checked. Pairs, power losses and systemd were not run.

Four conflict copies appeared in files with one writer. The one that was traced followed a save that returned to an earlier version, which the rule for two programs copies.
A paused `sitefs hold-sockets` delays one logon by 10 s, and the gateway then goes on without it.
By reading, unsynced load records could cost a travelling device its conflict copy after a power loss. They were [removed](one-sync.md#reads).

## Checks that depended on timing or on a seed

A model made these changes. No second reader has checked them.

| ID | Change | Evidence |
|---|---|---|
| flake-4 | The rolling upgrade's restarts begin after the load's set-up, and the load lasts 40 s and until 5 s after the last restart | One run. Its workload is still unseeded, and can meet check-7 |
| flake-6 | The open scripts of K24, K40, other-5 and saves5-5 repeat their trigger until it fails, three times at most. That of K25 watches for 45 s, not 15 s | Each failed as expected at a load average over 300 |
| flake-8 | The watchdog of a seed needs 2 minutes of the process's processor time too, or 15 minutes of real time. CI runs the mutations of real gateways at normal priority | By reading. Their probes must still win a race within 10 runs |
| loosened-9 | One mutation removes the fixes of seeds-8, seeds-9 and seeds-10, and demands the failure of a test of each. The seeds' scripts remain | The scenario of seeds-10 passed 30 of 30 runs without its fix, so it got a unit test |
| loosened-11 | `linux_tail_follows_log_on_default_mount.py` demands every row, and permits repeats | With 40 appends, `tail` started once on sitefs and once on Samba, in one run each. The cause of the earlier repeats is still inferred |
| loosened-12 | `unloaded_save_across_split_stays_whole.py` has three of the split scripts without their first read | Its client logs on before the split. One that logs on during it is still refused, which is pairs1-1 |

The simulation's oracle still accepts a scan as a load when it asks for a conflict copy, since K16 is open. It now demands a listed notice in that case (`checkNotices`).
About one seed in 300 reaches that demand, and no mutation guards it.
