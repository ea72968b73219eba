# Unproven and overtaken saves

## Saves that were presumed current

After [one verdict](one-verdict.md), some replaced edits still got neither a copy nor a notice. `test/scenarios/testdata/presumed_saves.txt` has each case.

| Case | Why it was silent |
|---|---|
| A second program has loaded its own save and saved again, or made a stale save | That ended the evidence of two programs |
| It loaded from the client's cache, and the content shows nothing | Nearly every program opens its file twice |
| The first program created the file | A save did not count as having the file |
| The first program holds a lock file | The lock vouched for every save of the device |
| A partial write of unread bytes under a lock, after a read of another change, or beside a colleague's handle | Databases do that |

Ordinary work sends the same requests in every case, so no rule can be right for both. Each now gets an *unproven save* notice, one for each file and device, which only `sitefs conflicts --auxiliary` lists.
The notices about two programs that marked no version moved to that list, which takes the sole program that loads twice out of the list of conflicts.

| Option | Verdict |
|---|---|
| The list of conflicts | Most files that are saved twice would be in it. Not built |
| The verdict *ambiguous* | It also changes load records, reviews and races. So the verdict stays *current*, with a flag |
| Comparing contents before each such notice | It would delay most repeated saves, and shows nothing for a compressed file. Not built |
| A feed record for each save | A save adds none while the index has a notice under a day old. In an outage each one does |

The notice marks no version, so a device's own version is kept for the 30 days of `--retention`. It needs format version 4. The cost in speed and in index rows was not measured.
Still silent: a partial write over the same device's own version, as on any file server.

## The common parent of an overtaken save

A colleague's version can take the name between the two renames of a save. An ambiguous verdict on the removed version then became a copy ([check-7](bugs/check-7.md)),
although it is only a notice if that version arrives just before or after. [saves7-1](bugs/saves7-1.md) demands the copy.

| Evidence | Verdict |
|---|---|
| The removed version is an ancestor of the winner | It is in saves7-1 too. That was 88163a4 |
| The winner's verdict was *current* | It separates the two scripts, but the check's editors reload, so their verdicts are ambiguous. Not built |
| The device has loaded two versions with no save between | Built, and undone. One of those loads was certainly not edited. Without that, loads and saves alternate as in any turn |

That rule (188619f0, 3fe2289d) passed both scripts only because they differ in who created the file. An editor that saved the older version and kept it open, beside a scanner, sends the requests of check-7.
The colleague's edit then got a notice and no copy: `overtaken_save_by_first_author_gets_no_copy.py` passes on 9e351ba and failed with the rule. A needless copy is the smaller harm, so check-7 is open again.

- *Wrong guess: the earlier version is always the device's own save.* The check's sessions share one account, so an editor's first load inherits a reader's record. The rule counted that as no load of the device.
- Three sites with 60 saves a second and 40 ms between the renames did not show the bug, in one run of 40 s each: 9e351ba, the build before and the first version of the rule had no violation,
  and 6, 3 and 3 copies of a version with two children. So only scripts and scenarios showed a gain.
