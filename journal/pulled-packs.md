# Pulling the packs that a link cannot take

## The problem

A relay pushes each pack of a version as it is uploaded. On a link that is slower than the writer, the pushes queue. Beyond 32 MiB the relay dropped them, and the site fetched
them only after the commit. A site that had waited 10 s for a queued pack fetched it as well. For 96 MiB written at 4 MiB/s, a site at 20 Mbit/s received 143.5 MiB.

## Options

| Option | Result |
|---|---|
| Order a fetch once the queue exceeds a second of the link's estimated rate | A prototype: 107 MiB. Not kept: an idle session has no estimate, so a fast link might lose its pushes. That was not measured |
| Cancel a queued message after a timeout | Not built. It can discard a pack that is half sent |
| **Give the link 8 MiB at a time, and withdraw a pack that has waited 2 s for that** | **107.4 MiB,** 1.12 bytes for each new one, and 106.7 MiB with a writer of 110 MiB/s. It needs no estimate |

The site fetches a withdrawn pack once it is stored, if it uses the file. Its readers and its prefetch share those requests, so nothing crosses twice. The rest of the version is withdrawn too, since its pushes would
otherwise overtake the fetches of earlier packs. A small delta is never withdrawn, because a fetch takes whole chunks.

At 500 Mbit/s nothing changes. Save-to-open in seconds, alternating, on three cores of a busy machine:

| | 20 MiB | 100 MiB |
|---|---|---|
| 5c889882 | 0.74, 0.70, 2.44, 0.73 | 2.46, 2.31, 2.37, 2.69 |
| With withdrawals | 0.67, 0.68, 0.81, 0.64 | 2.21, 2.15, 2.31, 2.38 |

## Without a relay

The same read at 20 Mbit/s with `--no-sequencer` failed, in 5c889882 too. The download window began at 32 MiB, and each request has a TCP connection. They starved each other
until one had stalled three times, which ended the read although the link was busy.

| Change | Reads that succeeded | First byte | Bytes for each new one |
|---|---|---|---|
| None | 0 of 4 | | |
| A stalled fetch is retried for 50 s while other downloads receive bytes | 1 of 3 | 15.3 s | 2.30 |
| Also: without a relay, the window starts at 8 MiB and grows with the link | 2 of 2 | 3.3 and 3.8 s | 1.25 and 1.42 |

That misses the targets of 1.5 s and 1.15: eight connections still share the link, and a stalled request is repeated from its start. A smaller window would cost long, lossy links, where each connection is slow.
There, at 250 ms and 500 Mbit/s, 100 MiB took 9.1 to 16.0 s in seven reads, against 9.7 to 17.0 s in five before. A relay's window still starts at 32 MiB, since one session carries its requests in order.
