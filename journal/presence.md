# Presence

## Problem

In a model's pilot with real applications, nobody learned that a colleague in another office had a document open. `open-files` showed one office, and a drawing that denied writers opened for writing elsewhere.
The outline forbids a lock service, so the answer had to be advice that may be lost.

## Design

Each gateway samples its writable handles and held lock files five times a second, and broadcasts the difference to the last list that it sent on that channel. A receiver that lacks the base asks for the whole list.
Sampling keeps presence out of CREATE and CLOSE, apart from one map operation for a writable handle. It also follows renames, since each sample asks for the path again, and it drops the handles of most saves.

| Channel | Verdict |
|---|---|
| A sequencer that repeats each message to the others | Chosen. It keeps no table, so a restart loses nothing, and 9e351ba closes the unknown stream |
| A table at the sequencer | A new gateway would ask one process and not all sites. But the feed needs the broadcast protocol anyway. Not built |
| A feed record that the apply function ignores | Chosen while an office reaches no sequencer. Followers poll the feed already, and it does not count as activity for that poll |
| Only the feed | One mechanism, but each open would cost a put and stay in the bucket. Not built |
| An object for each site | A listing a second for each site, and a version for each change. Not built |

An office that reaches no sequencer says so in the feed once a minute. The others then use both channels, and a receiver shows the list with the higher generation.

From an open at 250 ms until `open-files` shows it at 100 ms, with 20 opens in one run each on three shared cores:

| | Open: median, maximum | Close: median, maximum |
|---|---|---|
| Sequencers | 0.48, 0.61 s | 0.37, 0.42 s |
| Bucket only | 1.15, 3.87 s | 1.32, 1.38 s |

So the target of 2 s is missed without a sequencer. The slow opens were not traced. Sixty offices, and the processor time of sampling thousands of writers, were not measured.

## Which opens are refused

A refused save would be worse than no prompt. SMB does not label an open, so the rule lists what an open for editing must be: `FILE_OPEN`, reading and writing, without `DELETE`, by a device with no record of the file.

- `TRUNCATE_EXISTING` and `OPEN_ALWAYS` can reach a server as an open that the client then empties, so write-only and open-if requests are admitted.
- Any record admits a device, even that of a header's read, because an editor may have closed its handle and reconnected since. **That is the main limit:** someone who opened the drawing last week gets no sharing violation, only the application's warning about the lock file.
- A disconnected durable handle is not announced, since it yields to any open in its own office too.

## Wrong guesses

- *A lock record means an open document.* Records last 30 days, and outlive a crash and another office's delete. The file must exist and its computer be logged on.
- *`~$port.docx` names its document.* It was found as its own. Office and InDesign shorten the name, so those take one search of the directory for each record.
- *A name is visible wherever its announcement is.* Announcements overtake saves, which made the first test fail under load.
