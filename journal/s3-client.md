# Stall detection in the S3 client

Problem: a request on a silently dead connection must fail in seconds, and a slow large transfer must not. Only
the last two options were built.

| Option | Verdict |
|---|---|
| One timeout per request | Too long for 1 KiB or too short for 16 MiB. |
| Timeout on progress alone | An upload is "done" when it enters the send buffer. 4 MiB there needs 10 s on a 100 Mbit/s link shared by 32 uploads. |
| `TCP_USER_TIMEOUT` | The kernel of a paused server, or a proxy, still acknowledges. |
| Progress timeout of 3 s, plus time to drain the buffer at 64 KiB/s, plus a probe of a silent endpoint | A client of a paused store node needed 3,020 ms to its next successful put (4 runs). |
| **The same, and the probe also goes to the next endpoint** | 1,018 ms (10 runs, busy machine). If that one answers, the link is not the cause, so the wait is short. |

Remaining limit: if the endpoint is alive and only the connection of a large upload is dead, the upload fails
after up to 67 s. A 64 KiB put fails after 4 s.

A put moves to another endpoint within one call only if it was never sent. Otherwise its own success could come
back as 412, and only the caller can tell. A 404 means "absent" only with the code `NoSuchKey` or `NoSuchVersion`,
because an absent key means the end of the feed, and a missing bucket or a proxy must not say that.

Bandwidth limits are in the client and not in a `Store` wrapper. A wrapper can only space out whole objects, so
each pack would still fill the link while it is sent.

## Splitting reads

Without a relay, the store's CUBIC sends the downloads, so a read is split into parts that one connection delivers in a fixed time. With 1.5 s, the 32 MiB download window
could not carry more than 21 MB/s, and a checked run failed because a 301 MB file took over 30 s. Save-to-open of such a file under the `wan` load, bucket only, on 8 cores, in seconds:

| Parts | 130 to 40 ms: cold, warm | 130 to 250 ms | 250 to 130 ms | p99 of the small files meanwhile |
|---|---|---|---|---|
| 1.5 s of the whole request, at least 192 KiB | 25.5, 31.9 | 36.1, 11.7 | 40.1, 15.5 | 5.6, 4.8, 5.2 |
| **0.4 s of the body, at least 128 KiB** | 19.2, 17.2 | 23.8, 12.4 | 21.1, 17.3 | 6.2, 5.8, 5.2 |

Each cell is one run, and the 40.1 s shared its link with another such file. On an idle link the old parts had needed only 22 to 24 s, and 0.75 s gained a tenth, so we first left them alone.
Timing only the body keeps a relay, whose requests are nearly all latency, from splitting anything.
