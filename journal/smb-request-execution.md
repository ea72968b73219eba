# How an SMB connection executes requests

Most requests take a few microseconds, but any of them may wait for a disk sync, a cold read or another client's lease break, and
must not block its connection meanwhile. A goroutine per request does that at the price of a thread wake-up per request.

**Unless marked, figures are from a shared 32-core VM at a load average of 20 to 130.** Wake-ups are unusually expensive there, and only
differences that repeat in all three alternating runs count.

## Inline first, detach when needed

The reading goroutine executes each request itself. Another goroutine takes over the reading when a frame is 128 KiB or more, when
a request may block and the client is pipelining, when it waits for a break, lock or notification, or when a timer finds it stalled.

Server CPU in µs per operation (open, one request, close; signed; in-memory file system), three runs each:

| Design | stat, 1 client | stat, 8 clients | 64 KiB read, 1 client |
|---|---|---|---|
| Detach every request | 646, 579, 499 | 425, 420, 436 | 729, 747, 707 |
| Detach every request that may block | 228, 332, 283 | 278, 269, 273 | 619, 592, 511 |
| Detach only when pipelining or stalled (chosen) | 308, 292, 227 | 270, 279, 279 | 435, 433, 429 |
| Samba 4.17 on ext4 | 251, 287, 311 | 179, 160, 158 | 473, 454, 454 |

The first two are one-line changes to the conditions in `admitExchange` and `PrepareToBlock`.

## Order

Detaching let a pipelined CLOSE overtake the request before it, twice:

1. One stall timer serves all requests, so it could fire just after a new request began. Large writes, which are
   detached before their signature is verified, had the same race. Requests now start in arrival order: each waits until the one
   before it holds its open.
2. On two starved cores a request could be descheduled for 10 ms before looking up its handle. Now only a request that has announced
   a blocking call is detached after 5 to 10 ms, and any other after 1 s.

## First attempt at fewer wake-ups: ppoll

The guess was that what remained was our own code. A profile with 8 clients put 55% of the CPU in the Go scheduler, 26% in `read`
and `write`, and 10% in the file commands. When the runtime's poller readies a goroutine it also wakes other threads to look for
work, where Samba's process just returns from `epoll_wait`.

A connection whose client answered within 1 ms waited for the next request in `ppoll`, for at most 1 ms, so the kernel woke its
thread directly. Such a thread holds a P, so at most half of `GOMAXPROCS` waited this way.

`go test -tags interop -run XXX -bench Stat -benchtime 5000x ./test/interop/smbclients`, gateway CPU in µs per operation:

| Clients | Runtime poller | ppoll |
|---|---|---|
| 1 | 202, 354, 208 | 350, 300, 278 |
| 8 | 304, 348, 288 | 230, 224, 196 |
| 32 | 290, 328, 270 | 234, 230, 226 |
| 256 | 246, 230, 222 | 238, 230, 218 |

With 8 and 32 clients it saves a quarter of the CPU and takes 35 to 50% off the time per operation. With 256 it changes nothing. With one
client it was worse in two runs of three, within that row's noise; this needs a quiet machine.

The socket stayed registered with the runtime's poller, whose thread was still woken for each request.

## Floor

A request needs one receive, one send, which on loopback also delivers the reply and wakes the client, and one sleep and wake-up. Those were about
a third of the ppoll build's profile of a stat, the scheduler another third, and the file commands a fifth. The commands run with cold caches after
each wake-up, so their profile is flat: no function above 4%. A 64 KiB read adds a `pread`, a CRC-32C and 58 µs of CMAC, the only algorithm that go-smb2 has for SMB 3.
The cache holds plain bytes, so a cached read neither decompresses nor hashes.

## Blocking sockets

The socket is now in blocking mode and outside the runtime's poller. Up to three quarters of the Ps wait in `recvfrom`, for one kernel tick.
Other clients wait through a one-shot epoll instance that the poller watches. Gateway CPU in µs per stat (CREATE and CLOSE), three alternating 1 s runs:

| Design | 32 clients | 150 clients | 32 clients, `GOMAXPROCS=4` | p99 there, ms |
|---|---|---|---|---|
| A thread per active client, which releases its P through `go:linkname` (commit 8a427c3) | 135, 141, 133 | 218, 221, 223 | 271, 277, 271 | 8, 8, 10 |
| A thread per active client, which keeps its P until sysmon takes it | 150, 147, 143 | 164, 162, 170 | 193, 216, 204 | 17, 15, 18 |
| Threads for 3/4 of the Ps, then the poller (chosen) | 152, 156, 147 | 124, 137, 121 | 132, 138, 126 | 11, 8, 7 |
| Samba | 313, 294, 289 | 380, 381, 363 | | |

The first design won only where there was a core per client. Once clients outnumber cores the poller batches, and one thread serves several requests per wake-up.
A limit of 7/8 gained nothing with 32 clients and cost 13% with 150.

| Other changes | Gain alone |
|---|---|
| Blocking sockets in their first form, with one stall timer for all connections, against ppoll | 163 against 219 µs with 32 clients; one run |
| A waiting thread keeps its P, and so its allocator's cache | 9% (126 against 137 µs) |
| `goyield` after each receive, so that sysmon does not preempt | 9% (134 against 147 µs); removed with the other linknames |
| Cache of located versions | Not timed alone; 3% of a stat's profile |
| One search for an inherited base on a first read | Not separable from the noise; `getBase` fell from 11% to 7.5% of a first read's profile |
| The load client sends header and message in one write | Not timed alone. It changes the benchmark for every server: the extra ACK was 8% of the gateway's profile and 6% of Samba's |

Each blocking socket has three descriptors. 8,000 connections exhausted a limit of 20,000, so only the first 512 get one. With 2,100 active sessions, then
6,000 idle ones and 2,000 connections stalled inside a frame, the gateway had 62 threads, 9,071 descriptors and 221 MiB resident.

## What failed or was not done

- **Recording a first read without the volume's lock.** The waiting moved to the replica's lock: 1,019, 1,000, 1,125 µs against 1,031, 997, 1,078.
- **`perf record -p`** raised a stat from 163 to 256 µs and overstated context switches.
- **A few event loops for all connections** would keep caches warm, but any request may block on the disk, and would then stall other clients. Not built.
- **No allocation per request** holds for the socket and the frames only. A stat with its test client allocates 32 objects, and allocation is 7% of the profile.
- **AAPL `READ_DIR_ATTR`.** Each entry must carry its Finder information, which is a named stream and so part of the content. A listing would have to use the WAN,
  or guess in an outage. That needs the information in the index, which is a format change.

## What is left

A client's first read of a version journals its base and waits for a sync. In the benchmark that is about a third of the reads with 32 clients. Such a read
costs about 1,040 µs and a repeated one 630, against Samba's 1,040. The difference is two key-value lookups under the replica's shared lock,
the spinning of readers behind a commit that waits for those lookups, and the sync.

## Trees

smbclient copies and deletes one file at a time, so each CLOSE waits for a sync of its own, which Samba does not make. In a request trace of 1,168 files on the shared
machine, CLOSE was 77% of the time in handlers when copying in and 90% when deleting. Acknowledging before the sync would break the promise of durability, so the gap stays.

## The idle gateway

After one tree copy the benchmark saw the gateway above 3% of a core for two minutes. The copy was not the cause: a new gateway used 4.0% on the same machine, and 4.2 to 4.4% after copying
11,478 files out. Two heartbeat timers, their replies and a watchdog woke it 50 times a second, and each wake-up restarts sysmon's polling, which was 39% of the profile.
One timer now serves the heartbeats and the watchdog: 3.0, 3.2, 2.9% against 4.1, 3.7, 3.5%. The benchmark measures the idle rate first and waits relative to it.
