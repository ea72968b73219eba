# reclaim-1: a kill fails a Linux copy that is in mid-send (fixed for the end of the process)

- **Found by:** the first version of the test of [reclaimed handles](../reclaiming-handles.md).
- **Symptom:** `cp` ends with `ECONNABORTED`. Its handle is reclaimed, so its `close()` saves an incomplete file. The previous version stays in the history.
- **Cause:** Linux 6.1 does not repeat a request whose transmission a reset has interrupted (`__smb_send_rqst`, `is_retryable_error`). The gateway's kernel sends that reset, and the CLOSE looks like any other.

## Options

| Option | Result |
|---|---|
| **A child process has a second descriptor of each connection.** When the gateway releases it or dies, the child sends a FIN and discards input for up to 10 s | Chosen: package `smb/linger`. The client finishes its send, reconnects and repeats every unanswered write |
| Grant so few credits that a send never blocks | Not built. A reset can still arrive during the copy into the socket, and it limits throughput |
| Journal a WRITE's header before its payload, and require that range after the reclaim | Not built. The failed write is the last in the client's send buffer, whose header has usually not arrived |
| Refuse the CLOSE of a reclaimed handle that leaves a hole | Not built. A sparse copy sends the same requests, and Linux does not report a failed CLOSE |

## What the fix uncovered

With the child alone, `cp` exited with 0 **and the file was wrong**, in both runs. The script had checked only the exit status. The guest logged `couldn't find writable handle` after the close.
When a connection ends, the kernel resends an unanswered write of `close()` or `fsync`, but only marks the pages of a background write as dirty again (`cifs_writev_complete`).
A `close()` that has passed those pages waits for their writeback, finds no error, and sends its CLOSE. By that source, the same held for any disconnect without a reset in mid-send, such as a takeover.

So the reconnect of a writable Linux handle is followed by a break notification. `cifs_oplock_break` writes the dirty pages back and holds the handle meanwhile.
The first version really broke write caching. It passed, but the rest of the copy went without the cache, and `linux_writers_survive_fault.py` needed 65 s after its fault on a loaded machine, instead of 19.
The kernel writes back whatever the new state is, so the notification now repeats the state and epoch and needs no acknowledgement. MS-SMB2 has no such notification, so only Linux gets it.

One notification was not enough: one of four runs still had a hole. By the source, a flusher that waits for the reconnect holds its pages until after it, and only then marks them dirty.
So the notification now precedes each WRITE response, until the handle is flushed.

An orderly stop was believed to be safe, but reset the same copy in the one run of the old build: it discarded input for at most 1 s, and only until a pause of 100 ms. The child now takes that over.

## Tests

- `test/regression/run.py reclaim-1` fails on the old build (exit status and content), and with the child alone (content). The final code passed 20 of 20 runs, four at once on four busy cores.
- The script's path to the guest is new. The proxy and `nc` turned every FIN into a reset, so no server could have passed: an orderly stop failed too. `tcp_relay.py` forwards each as what it is.
- `TestReconnectMakesLinuxWriteItsCacheBack` fails without the notification.

## What remains

- The reset still comes if the child dies too, as in a container whose first process is the gateway, or from another machine: after a reboot, or from a standby that has taken the floating address. The program then gets an error, and the file is as a file server would have it.
- If no WRITE follows the flusher's late marking, or `close()` ends before the first notification, those pages are still lost with no error. That was not observed, and needs a fix in the kernel.
- The behaviour under systemd, which sends the child SIGTERM and waits for it, was not run.

## Report

If a Linux overwrite is closed with no FLUSH since its reconnect, and has a hole or is shorter than the version that it replaces, that version is reported (`TestIncompleteOverwriteOfReconnectedLinuxIsReported`, which failed before).
A complete sparse or smaller file gets a needless notice after such a reconnect. A copy that ends beyond the previous size without a hole gets none; its program has had an error.
