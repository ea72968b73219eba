# An independent check of volumes, pairs and open files

A model that wrote none of the product listed the manual's promises, recorded SMB clients under faults, and checked the records. It had 25 minutes.
**No run lost an acknowledged save or read wrong bytes.** The runs are short, and some ended with the [findings](#findings) below.

## Promises

*Audit* is [`test/audit`](../test/audit), *recorder* is `record_history.py`, and *volumes* is the new `record_volumes.py`.

| Page | Promise | Checked by |
|---|---|---|
| README, consistency | An acknowledged save survives, reaches the bucket, and all offices end equal | All three, with `verify` |
| | Racing and stale saves are both kept, and each copy has a collision | Audit, recorder |
| | A read is one whole version, versions never go backwards, and a change appears in 30 s | All three |
| | An office sees its own saves at once | All three |
| | In an outage saves are accepted and cached files are readable | Audit, volumes; not with a full journal |
| | One client's changes in a directory appear in order | Recorder |
| | Another author's replaced version is retained for 400 days | Not checked |
| SMB | A durable handle is reclaimed with every answered write after a kill, stop, handover or takeover | Volumes |
| | Unreclaimed writes become a cut-off save; client caches; sessions of several devices in one file; locks; names; limits | Not checked |
| Volumes | A volume has only its own content and presence; another's outage does not fail its requests | Volumes |
| | Common limits, secrecy of buckets, a volume's own failure, removal | Not checked |
| Pairs | The standby serves every volume with every save after a kill, pause or stop, and protection returns | Volumes, audit |
| | Splits, forced takeovers, lost disks, the floating address | Not checked |
| Presence | Other offices show an open document, and forget a closed one | Volumes, with limits of 10 s and 35 s |
| | Lock files and "in use" prompts | Not checked |
| Named snapshots | A snapshot has every save that was acknowledged before it, none from after it, and survives `gc` | Volumes |
| | Access, release, backups | Not checked |
| Garbage collection | `gc` deletes nothing in use, also beside a Save As or a server-side copy, and may be interrupted | Volumes, recorder |

## Method

[`record_volumes.py`](../test/regression/recorder/record_volumes.py) runs three offices with two volumes each. The first office is a pair, and each volume has its own store node and two sequencers.
The product is unchanged. `sitefs-testbed up` has no flags for that cluster, so it is built with `volumes_testbed.patch`:

```sh
make build && go build -o bin/audit ./test/audit && cd test/regression/recorder
(cd ../../.. && git apply test/regression/recorder/volumes_testbed.patch && go build -o /tmp/patched/ ./cmd/sitefs-testbed; git apply -R test/regression/recorder/volumes_testbed.patch)
SITEFS_BIN=../../../bin PYTHONPATH=../harness ./record_volumes.py /tmp/record --testbed /tmp/patched --audit ../../../bin/audit --gc
./check_volumes.py /tmp/record && ../../../bin/audit check /tmp/record/main-audit.json.gz /tmp/record/main-faults.jsonl   # and airport's
```

Each volume has 9 writers that hold a durable handle over 8 writes, 9 that save small edits by rename, readers, three users who delete a file and save its bytes under a new name,
two offices that read a cold tree of 225 files while it changes, open documents, and named snapshots. Both volumes use the same paths. The audit adds colliding editors at 8 saves a second.
`gc` runs throughout with retentions of 1 s, except in the *pair* runs. The clients speak SMB 2.1 and cache nothing.

| Faults | For 1 to 9 s each |
|---|---|
| sequencers | Kills, pauses and partitions of one sequencer or both, in each volume. They excuse nothing |
| pair | Kills, pauses and stops of a member, a partition of the office, or a pause of one store, in turn, each once the office is protected. A member's fault excuses 5 s |
| all | Both of those, and kills, stops, pauses and partitions of the single gateways |

**The checker can fail.** `check_volumes.py --self-test` corrupts a real record once for each of 17 rules, and each rule caught its corruption in a record that exercises it. No faulty product was built.
Two corruptions were missed at first: the 30 s rule had counted reads for which the first version was still allowed, and a sample had skipped all four applicable presence queries.

## Runs

Two clusters at a time shared 8 cores, with their state on tmpfs, at load averages of 33 to 161 on the 32-core machine. Each load lasted 50 to 90 s. Saves and reads are the successful ones, with the audit's.

| Commit | Run, seed | Faults | Saves | Reads | Reclaimed handles | Packs that `gc` deleted | Result |
|---|---|---|---|---|---|---|---|
| 4f51af98 | all, 1 | 28 | 4,478 | 12,076 | 29 | 0 | Failed: 21 refused renames, a mistake of the check |
| 4f51af98 | all, 2 | 45 | 5,750 | 15,895 | 53 | 0 | No violation |
| 4f51af98 | sequencers, 2 | 22 | 5,305 | 14,929 | 0 | 0 | Failed: finding 1, 4 times |
| 4f51af98 | pair, 2 | 5 | 5,849 | 16,589 | 15 | | Failed: finding 2, in 2 queries |
| 62c244aa | all, 3 | 40 | 6,191 | 17,051 | 42 | 158 | No violation |
| 62c244aa | sequencers, 3 | 15 | 5,430 | 15,193 | 0 | 109 | Failed: finding 1, 8 times |
| 62c244aa | pair, 3 | 6 | 5,984 | 17,006 | 17 | | No violation |
| 4f51af98 | recorder, 1 | 15 | 689 | | | | Finding 3 in 3 of 171 cases |
| 4f51af98 | recorder, 2 | 13 | 1,106 | | | | Finding 3 in 1 of 183 cases, and the copy's name below |
| 62c244aa | recorder, 3 | 19 | 780 | | | | Finding 3 in 2 of 162 cases |

The audit found no violation in any of its 14 records. The recorder ran on one volume without a pair, with `--duration 50 --processes 2 --threads 15 --cases 300 --gc`.
The gateways' counters show that prefetch and the reuse of packs took place. Whether a reuse met the deletion of the same pack was not observed.

## Findings

1. **When both sequencers fail, every office forgets the others' open documents for a few seconds.** Only connected channels count, and the feed is used after 3 s. [Presence](../docs/presence.md) now states this limit and the next.
2. **A paused primary that resumes lists its old documents again,** for about 30 s, after they had expired. The likely cause is that it announces them through the feed before it steps down. It was seen once, and did not repeat.
3. **In an outage a listing goes back** from the newer version's size to that of the cached one. [Consistency](../docs/consistency.md#acknowledged-and-stored) describes that, although its table says that versions never go backwards. No read went backwards.

The first two are still reported by the checker, with exit status 3. Presence promises nothing, but the first can omit an "in use" prompt, and the second can cause one.
The recorder also listed a copy that was named after another site than its author's. That site had written a named stream of the deleted file, so the name follows the manual.

Mistakes of the check itself:

- The first run counted a rename onto a file that its own reader had open as an error. All 27 such refusals overlapped a read of that file in that office. The client now repeats the rename.
- At 4f51af98 `gc` deleted no pack, so those runs say nothing about that. The store backdated every object alike, including the one from which `gc` reads the time. It now advances its timestamps by 3 days before each run.

## The repeat on the final code

The whole check ran again at 099dea1d with seed 28621, beside the test suite, at load averages of 110 to 138. **It failed,** with no lost save and no wrong bytes.

| Run | Result |
|---|---|
| all | No violation. No read came late enough after a save to check its freshness |
| sequencers | Finding 1, 16 times |
| pair | One needless conflict copy, of a save with a backup, which was not traced. [check-7](bugs/check-7.md) has that form |
| recorder | In 3 of 141 cases a listing went back to older sizes in an outage, which fits finding 3. In one, a cached file was unreadable under its new name, which fits edits2-8. None was traced further |

## What did not fit

The rows above that are not checked; power losses; the kernel client; one connection with handles in both volumes; three store nodes, relays or packet loss with two volumes; older releases.
With all faults at once, few intervals of 30 s are free of them, so the *sequencers* and *pair* runs carry the checks of freshness and presence.
