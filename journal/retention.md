# Retention that does not guess

## Problem

One heuristic guessed what a client had edited, and also decided whether the replaced content survived. After a wrong guess there was no copy and no
report, and `gc` deleted the edit 30 days later. History had its own faults: a revoked user could read it after a rename or delete, a renamed file had
none, and a moved project's old path was unknown.

## Where a handoff is recorded

| Option | Verdict |
|---|---|
| A row for each retained version in the shared state | Rejected. At one handoff in ten saves, 16 million saves a month give 21 million rows in every index, and existing objects would have none. |
| A flag that the uploader sets in the replacing object | Rejected. Old gateways and existing objects lack it. |
| Compare the authors of an object's `parent` and its first version | Rejected. `parent` comes from the index, whose format 1 rows have no device, so every save during an upgrade would count as a handoff. |
| **Compare consecutive entry objects** | Chosen. It needs no new state, and the collector already read every header. |

History now has gaps, and a head must not be compared with whatever follows a gap. So a head is judged only against the object that names it as parent, and
that successor is kept with it. The successor also has the time of the replacement and the version's last ACL. It nearly doubles the cost: 19% of saved bytes
instead of 10% at one handoff in ten. Freeing its packs would win part of that back, but would end the invariant that no entry object names a deleted pack,
which the verifier and the simulation check. None of the rejected options was built.

Comparing authors was not enough in two cases. A rename carries the content's author, so B can replace one of A's files with another of A's; the acting user
and site are compared too. And a gateway supersedes a conflict copy with its author's later save, on evidence, so that counts as a handoff.

A property test first demanded that a second collection select exactly what the first did. It failed: once an expired successor is deleted, its later
fence takes its place and keeps the version a moment longer. That errs on the safe side, so the property is now that nothing kept is later dropped.

## Release

A release is a flag of `gc` and not a feed record that `gc` obeys, because gateways can write the feed and must not be able to end retention. The
collection repeats it only so that gateways stop offering those versions before they acknowledge. It is withdrawn after the run; otherwise it would hide the
history of a project that is moved under the path later.

## History across names

- **Files:** a rename links its two versions by name (`moved_from`, `moved_to`). An index by file ID would add a row for each of 55 million files.
  The collector keeps the links of a retained version, or a revocation under the new name would lapse after 30 days.
- **Directories:** one row for each move, keyed by the old name. A list in the directory's row would need a bound, and could not be found from the old parent.
- **Restoring a moved project copies it back.** Moving it back is one record, but would also roll back the work done at its new path.
- **Access** needs the last ACL of each file that has had the name since, and not that of every later version. The latter would close history for ever
  after a revocation that was itself undone.
- **Previous Versions have whole seconds.** A retained version that is replaced within its second takes an earlier one. Doing that for every version
  would show ransomware's first write in the snapshot from before it.
- **`.sitefs-versions` is arranged by name, not by time.** Past 30 days the tree at an instant is mostly gaps, and a user looks for one file.

## Names with very many versions

Listings stopped at 10,000 objects, which a file that is flushed every 5 s reaches in two working days. A retained version behind them was kept but not offered.
A link from each object to the previous handoff would skip the rest, but needs a new field in every index row and does not cover existing objects.
So a listing reads all headers and drops the middle of each author's run as it goes. A scan that times out continues in the background, and a new head is joined to the cached list.
