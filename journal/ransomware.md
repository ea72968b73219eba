# Detecting and undoing ransomware

**Problem.** In a trial of the last release, one account overwrote and renamed 20,000 files in 76 s, and the status stayed healthy. The restore of that account's changes then left directories renamed
and hidden, and skipped a file that a colleague had only renamed back. The target was an alert within 200 files, and none for plotting, unzipping, migrating, Git or a bulk rename.

## What to count

| Option | Verdict |
|---|---|
| Changes for each minute | Every one of the five ordinary jobs is as fast as ransomware, and slow ransomware passes |
| A list of extensions and ransom notes | Out of date at once |
| Decoy files | Users see them, and they are reached only after an unknown number of real files |
| Entropy of new content | PDF, Office documents and Git's objects are compressed |
| **An existing file that is lost to content with neither structure nor a known signature** | Chosen. It needs the first 512 bytes of the new content, and of the old only if the new is random |

Shannon entropy needs a correction for each sample size. The number of equal byte pairs has a known mean and deviation at any size, so one rule covers heads of 64 to 512 bytes.
The trial's originals were random bytes themselves, so comparing old and new content would have missed it. A rewrite together with a new extension therefore counts whatever the old content was.
Without the new extension it does not, because a format with no signature that is saved in place looks the same.

Of 141,838 files in a Debian machine's `/usr` and in this repository's Git objects, 51 counted as ciphertext. By their extensions they were GPG, Brotli and the test data of compressors.
Of 200,000 random heads, 23 of 512 bytes and 208 of 64 bytes did not count.

The detector runs behind a queue and reads only what is on the gateway, so it never delays a save or needs the store. The threshold of 50 leaves most of the 200 files for that queue.

## Where alerts live

A report in the feed would have come with dismissal, but needs the store, and a cut-off office must alert too. An alert is instead in a file on its gateway and in that gateway's status.
Another office dismisses it by naming it in its own status until the alert is gone. The automatic block is a directory policy, so it needed no new kind of firm setting. It is off by default: encrypting files on purpose looks the same.

## Restore

- Directories are moved back after the files are restored. History is read from the index, which lacks a move until it is stored, and the file pass already restores a directory where it is.
- Who hid a directory was nowhere in the state. Searching the feed would read every batch since the time, so the directory's row now has the user, the time and the added bits.
- A rename keeps the author of the content. But the author alone is not enough: a colleague may rename a file that the user wrote last year. The rename is undone only if it brought the user's content to a name that the user had changed last.

The first test of the restore failed twice. The message for a skipped file named the colleague in place of the user, which was a bug. And the colleague in the test overwrote a file without reading it, which rightly made a conflict copy.
