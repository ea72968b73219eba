# One SMB server and one admin listener for several volumes

## The problem

An office has one address and port 445, so the volumes of a gateway must share an SMB server. Windows, macOS and Linux also put all
shares of a server on one connection and one session. So volumes that are meant to be independent meet in three places: the session,
the connection's flow control, and the server's buffers. The commands, the admin API and the dashboard had one volume built into every route.

## Open state: one `files.Server` for each volume

| Option | Result |
|---|---|
| One file system that routes by the first path component | Not built. Node IDs, events, the table of unflushed writes and its state disk all belong to one journal and one pair term, so each would need a volume in its key |
| One `files.Server` for each volume, and a router in the connection layer | Chosen. Package `files` gained a serial number and three queries, and the simulation still runs it unchanged |

Open IDs start at a random 52-bit number in each instance, and a handle is looked up in its tree's volume, so IDs need no coordination.
Three requests cannot be routed by their tree:

- **A lease acknowledgement** names no tree. It goes to the volume that is breaking that key.
- **A refused write** (a wrong signature, an expired session) must fail its save, and its tree ID is unverified. Every volume of the session is asked for the handle.
- **A server-side copy** names a source that the target's volume does not know. The natural answer, `OBJECT_NAME_NOT_FOUND`, is wrong twice: Linux falls back to reading and
  writing only after `EOPNOTSUPP` or `EXDEV`, and that status marks the target's save as having a gap. It gets `NOT_SUPPORTED`.
  Without that rule, GNU `install` between two mounts of the Linux 6.1 client fails with "No such file or directory" (`TestLinuxKernelClientWithTwoVolumes`). Copying inside the gateway would save only LAN traffic, since volumes share no chunks.

A session joins a volume at its first TREE_CONNECT there, not at logon. So a logon waits for no volume, a volume that attaches later still learns the
previous session ID, and a user's load records are fetched only from the volumes that they use.

## Detaching a volume, or changing a share

| Option | Result |
|---|---|
| Drop every connection with a tree in the volume | Mapped drives keep their trees, so draining one volume would cost every computer its non-durable handles in all others |
| Answer `NETWORK_NAME_DELETED` and keep the connection | A client with a lease would go on reading its cache, and no break could reach it. All rules for lost handles were made and tested for a lost connection |
| Drop only the connections with a handle or a request in the volume; bind an idle tree again at its next request | Chosen. An idle tree has no lease, so nothing can be stale |

The cost: a computer with a handle in the stopping volume reconnects, and reclaims its durable handles in the others.
A request for an absent volume gets `DEVICE_NOT_READY`. For 10 s after the listener opens it waits instead, or a client that returns after a restart would lose its
handles in the volume that happens to be second. That wait sends no interim reply, because an asynchronous header has no field for the tree ID.

## A stalled volume

A connection stops being read at 64 MiB of payload in progress, and all large buffers come from one budget. Interim replies return the credits after 0.5 s,
so a client keeps sending to a volume whose store is silent or whose journal is full, until it holds both. SMB has no flow control for one share.

| Option | Result |
|---|---|
| Move slow requests to the user's account, as lock waits are | Stalled reads of many users would take the memory of opens in all volumes |
| Refuse large requests once the volume holds its part | Turns an ordinary slow link into read errors |
| Reads wait for the volume's part without a buffer; slow requests count for their volume; writes are refused only if that part is full and nothing has ended for 2 s | Chosen. A write's data is already in memory, so only a refusal can stop more from arriving |

`TestStalledVolumeLeavesConnectionAndMemoryToOthers` sends a stalled volume more than the whole budget on one connection, and then reads from the other.
With the rules switched off, both its cases end at the client's timeout of 20 s. With them, the read is answered after 0.7 s behind stalled reads, and after 5.3 s behind stalled writes (the whole case, under the race detector).
A server whose shares name one volume applies none of these rules.

Wrong guess: that slow requests could leave the server's count as well as the connection's. Refused writes are only those that arrive later, so the earlier ones could then fill the whole budget.

## Cost with one volume

A request gains a read lock on its volume and a counter on its tree. `BenchmarkStat` (CREATE, QUERY_INFO, CLOSE) ran alternately before and after the change, on 4 cores of a busy machine.
The gateway's processor time for one operation, in µs:

| Clients | Before | After |
|---|---|---|
| 1 | 239, 266, 247, 258 (mean 252) | 243, 277, 253, 246 (mean 254) |
| 32, old version first | 133, 133, 154, 142 (mean 140) | 157, 156, 158, 145 (mean 154) |
| 32, new version first, 2.5 times as long | 164, 162, 147, 145 (mean 154) | 152, 149, 168, 124 (mean 148) |

The second row looked like a cost of 10%, and the third reversed it. The difference is within the noise, which is about 10%. smbtorture has its expected results.

## Commands, API and dashboard

| Option | Result |
|---|---|
| A `volume` parameter in every request | Every endpoint, form and link changes, and one that forgets it acts on a default |
| A port for each volume | A firewall rule, a login and a scrape target for each |
| Each volume's unchanged service under `/volumes/NAME/` of one listener | Chosen. Pairs already had child servers. A new route or page needs no code for volumes |

Links in templates get the prefix when the templates are parsed. Relative links were the first plan, and fail on the confirmation pages, which are one level deeper.
A request without a volume is refused once there are several, and so is a command: a default of the first volume would let a script that restores `projects/tower` change the wrong one.
For the same reason an empty `--volume` is an error. Choosing the volume in which a plain path exists was rejected, since the answer changes when someone creates that path in another.

A block belongs to one volume, so that whoever holds a job site's bucket cannot lock users out of the firm's volume. `sitefs block` applies it to all volumes before it waits for any confirmation.

The race detector found an older defect on the way: a stop duplicated a socket with `net.FileConn`, which does not guard the descriptor against a concurrent close.
The first process test found a new one: `export --path \\gateway\airport` chose its volume, replaced the flag's value with the path inside that volume, and then had no volume when it loaded the file again.
