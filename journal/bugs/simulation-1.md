# simulation-1 and later: finds of the simulated SMB clients

- **Found by:** [`simulate --smb`](../simulation-of-smb-clients.md). No real client was used. Any change of the product changes what a seed does, so the rows give the requests.

| ID | Requests | Result | Fix |
|---|---|---|---|
| simulation-1 | A Mac's program has read part of a file, and a colleague saves it. A second program opens it for writing, so macOS moves the first to the new handle | The first reads a mix | [Fixed](../readers-beside-writers.md), except after a save in place in the same office |
| simulation-2 | Linux closes a writable descriptor while it is disconnected, so it neither reclaims nor closes the handle. A colleague empties the file, and Linux opens it for reading | The reader shares the orphan's session, and reads the empty file | [Fixed](../readers-beside-writers.md) |
| simulation-3 | Two devices empty a file, and one reads it. Then each saves whole | A further conflict copy holds only the first write of one save | Not tried |
| simulation-4 | Linux overwrites a file, a colleague writes it, and Linux then sends the FLUSH of its `open` | An empty version is stored. The colleague's save is a conflict copy | [Fixed](../failed-smb-seeds.md), and so is a replay of that FLUSH |

`macos_client/macos_upgraded_handle_reads_unfinished_save.py` shows what remains of simulation-1, as an expected failure.
The upgraded handle [finished its reader's sequential read in the earlier version](../superseded-reads.md), which passed that script. It was undone, since it lost an update: [handles4-1](handles4-1.md).
`open_files/overlapping_save_leaves_copy_of_flushed_part.py` is the expected failure of simulation-3.
