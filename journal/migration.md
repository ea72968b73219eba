# Migration from a file server

## The problem

The manual had a recipe of `net rpc share migrate` and `rclone`. A model tester ran it from Samba: 5 of 13 files with look-alike names never arrived,
a repeat deleted `AUX.dwg`, and a restricted file at a 284-character path became readable by everyone. Every step exited with 0.
The causes are in the tools: they take a destination name that opens for the same file, and create a file first and set its ACL later.

## Options

| Option | Result |
|---|---|
| More checks in the recipe | Not tried. `rclone check` folds names as `rclone sync` does, and sees no ACLs |
| `github.com/cloudsoda/go-smb2`, which the tests use | Read at its latest commit. It cannot list streams, send a descriptor with CREATE, ask for backup intent or set a creation time, and its request types are internal. Its other reachable forks have less |
| Writing to the journal or the bucket directly | Not tried. It would need a second implementation of names, ACLs and conflicts, and the source still needs an SMB client |
| **A small client on `smb/wire` and `smb/smbcrypto`, with go-smb2's NTLM** | Chosen. One compound in flight on each of 32 connections, so there is no multiplexing. Samba serves each client GUID by one process, so source connections get different ones |

## Decisions

- **One record for each name, with both ends' digests.** The destination is read whole before anything replaces or deletes it. A size and a write time would miss
  an edit by a program that keeps the time; the test has one.
- **No intent record.** A small new file is one save, and any other is renamed into place, so the name is whole or absent. A file whose record was lost is adopted if its content and ACL are equal.
  If the source changed in that second too, the result is a needless `(migrated)` copy with a report.
- **Each run opens every source file.** Samba reports the write time as the change time, so a listing shows neither a `chmod` nor a new stream.
- **The source is never locked.** A share mode would fail people's saves during the days of the first copy. The size and write time at CLOSE must equal those at CREATE instead.
  A file that was written in the 10 s before its listing is read again by the next run.
- **Traversal.** Copying ACLs exactly was the first plan, and is a leak: on Samba a mode 0644 file in a 0700 directory is private, and on a gateway it is public.
  So from Samba each ACL is reduced by its directory's. A property test compares the result with a check of every directory, for 20,000 random paths.
  Windows bypasses that check as the gateway does, and grants deep in closed trees are common there, so only Samba's ACLs are reduced.
- **A full journal.** Unfinished files cannot be uploaded, so 32 of them could fill the journal and wait for each other. A refused file is deleted and retried alone.
  The gateway reports the journal's use as used space, which tells a file that can never fit from a backlog or an outage.

## Wrong guesses

- A cycle of symbolic links was first recognized by the file ID and creation time of the listing. That missed a link to the share's root, and copied the tree once more.
  It now compares what the open handles report.

A model tester then found five more within minutes. Each has a script in `test/regression/migration`, which failed before its fix.

| Guess | What happened | Now |
|---|---|---|
| Verifying the temporary file is enough | The gateway takes the rename for a save, and keeps the replaced file's wider ACL (migrate-4) | The replaced file is closed to everyone first, and the descriptor is set and verified after the rename |
| Only existing files need reduced ACLs | Samba's inherit-only Everyone made each new file in a 0700 directory public. Without such entries, new files were private (migrate-3) | Inheritable entries are reduced by the directory's own traversers, and added if there are none |
| An ACL with only grants means the same on both servers | `u:bob:---` is a denial on POSIX. And an owner whose entry was kept became a traverser for other users' files (migrate-5) | Withheld rights become denials. Traversal is computed without the owner's exemption |
| Setting an ACL changes nothing else | It sets the archive attribute, so the copy looked changed and kept its old content (migrate-6) | The attributes are restored |
| Dropping a grant is safe enough to be a note | A member of a directory's group lost a subdirectory, with exit code 0 (migrate-8) | It is a problem that names the SID. The access is still lost |

## Speed

[The manual](../docs/migration.md#speed) has the figures, of 10daeb77, before those fixes added two requests to each renamed file. The first run makes 2,000 files a second, which is
the gateway's rate of durable saves. A repeated run takes three times as long as rclone's, which only lists.

## What a client cannot see

Share permissions, vetoed files, names in another character set (migrate-7), and where a link that Samba follows really leads. The manual lists them as limits.

An attempt at migrate-7 looked for any trace of such files. A directory of Samba 4.17 held one ordinary file, a Latin-1 name, a vetoed file and a dangling link.
All six listing classes that it accepts (1, 2, 3, 12, 37 and 38) returned only the ordinary file, patterns for the Latin-1 name found nothing, and the directory's size, allocation and link count were 0, 0 and 1.
A delete of the directory might tell, but only of one that looks empty, and a migration must not change its source. So the source's own clients never saw these files either, and the limit stays.
