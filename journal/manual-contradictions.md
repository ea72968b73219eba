# Contradictions in the manual

A model that listed the manual's promises found 34 pairs of statements that disagreed. Where the product broke the stronger one, the promise stays and links to the [known issue](../docs/known-issues.md).
*Earlier* means that previous edits had removed the contradiction, by a model tester's check at 485aa52e. The changelog of df049876 describes that release and is unchanged.

| ID | Subject | Settled |
|---|---|---|
| X1 | A save without proof always leaves a copy or notice | Earlier: consistency.md defers to the known issues |
| X2 | Plotting over a colleague's PDF | Earlier: it is retained and listed |
| X3 | One working copy for all handles | Earlier: each device has a session |
| X4 | A read never mixes versions | Bugs saves5-9, leads-9, clients6-14, handles4-10 and others. The promise links to them |
| X5 | A cut-off overwrite cannot be resumed | Only the old changelog says so. Bugs linux-2 and clients6-14 are the exceptions |
| X6 | FLUSH and CLOSE after a refused write | Earlier: the exception for locks is named |
| X7 | Appends get no conflict copy | Bug saves7-7. The rule in smb.md links to it |
| X8 | Share modes hold within one office | Earlier: the "in use" prompts are named |
| X9 | A conflict copy's ACL | Earlier: both pages name racing creates |
| X10 | An ACL change never reaches another file at the name | New bug [manual-1](bugs/manual-1.md), shown by a run. The promise links to it |
| X11 | A slow store fails no read | Only the old changelog says so. feed.md has the limit of 3 s, which is bug K40 |
| X12 | A delete or rename follows its client's save | Only the old changelog says so without exception. consistency.md has the limits, which are bugs K24 and order-1 |
| X13 | The format version that ends older rules | Earlier: version 5 |
| X14 | When a handle can be reclaimed | Each page had part of the conditions. consistency.md has the proofs and smb.md the refused handles (bugs journal-19 and upgrade-2), and each links to the other |
| X15 | Other offices see whole SQLite transactions | Bugs journal-13 and history6-4. The promise links to them |
| X16 | A pair survives the loss of either machine | Bug journal-24. pairs.md links to it |
| X17 | Both kept, also for a stale editor | Bugs K16, edits2-4 and saves9-2. consistency.md now has the promise and links to them |
| X51 | Every save can be opened again | New bug [manual-2](bugs/manual-2.md), shown by a run. The promise links to it. Saves of one second that Previous Versions omits are in `sitefs versions` |
| X52 | `gc` cannot discard a last edit | The sentence now ends with the retention periods of its table. Two programs of one computer are bug K19, to which it links |
| X53 | The `volume` object's format version | Earlier |
| X54 | Gateways delete snapshots | They try, and under the gateways' policy, which allows deletes only in `inbox/`, `gc` does it. Both pages say so |
| X55 | Every promise holds without a sequencer | New bug [manual-3](bugs/manual-3.md), shown by a run. The promise links to it |
| X56 | A retired gateway's exit | Earlier |
| X57 | `migrate` makes no file more readable | Bugs journal-26, operator9-2 and rights3-5. The promise links to them |
| X58 | `migrate` keeps changes at the destination | The promise holds: in a run, two edits that kept size and write time survived the source's edit and delete. The description of `--read-content` misled |
| X59 | Links from Samba | Earlier |
| X60 | A copy has every current file | New bug [manual-4](bugs/manual-4.md), shown by a run. The promise links to it |
| X61 | The mirror has no bytes | By `tail_copy.go`, it has those of the last two small syncs, and the segment is synced too. Both pages say so |
| X62 | A restart drops connections | Earlier |
| X63 | 1,000 or 2,000 versions | Earlier: the command, and a listing on the share |
| X64 | The exit code of `import --dry-run` | By the code, a dangerous rule stops the run with 1. cli.md says so |
| X65 | Every command reads the configuration | configuration.md now excepts `migrate` |
| X66 | Sizing of relays | The figure for four relays is of [the failed runs](sixty-offices.md), and the advice of those with twelve. scale.md says so |
| X67 | Which conflicts fire the webhook | By the code, all but possibly overwritten versions and auxiliary notices. operations.md says so |
