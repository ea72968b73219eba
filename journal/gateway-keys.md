# A key for each gateway

## Problem

A model tester withdrew an office's bucket credentials and retired it. Two minutes later its unmodified gateway still read files that had been saved since, because
sequencers read the bucket for anyone who has the one shared secret. A second tester found the opposite: an office that reached a sequencer but not the bucket
stopped uploading after 10 s, since only a direct read could show that it was not retired.

## Where trust comes from

Gateways may put any object under the prefix, so a plain list of keys in the bucket would let them enroll themselves. None of these options was measured; they were compared on paper.

| Option | Result |
|---|---|
| A list under a prefix that the policy denies to gateways | Rejected. Every deployed policy would be unsafe until someone edits it, and nothing would show that |
| Keys in the configuration file | Rejected. 5c889882 refuses unknown settings, so a gateway could not return to it, and the testbed could not run both releases from one directory |
| Sequencers issue certificates to holders of the secret during the upgrade | Rejected. It is a new exchange, a sequencer's key becomes an authority, and a standby never talks to a sequencer |
| The administrator signs the registered gateways' keys after the last upgrade | Rejected. A second manual step, months after the first if one office is offline |
| **X.509 certificates from one Ed25519 key, in files beside the configuration** | Chosen. It is mutual TLS 1.3, a key needs no entry in the bucket, and a later invitation only has to deliver a key file |

What is in the bucket rests on one property of the existing policy: gateways cannot delete a version.

- **Only the oldest authority, and the oldest version of the list of upgraded keys, count.** The list's existence, not the `volume` object, withdraws the secret, since a gateway could overwrite that with a lower format. `init` writes the empty list before the volume.
- **A revocation is the name of an object.** It needs no signature, because it can only take access away, and `retire` runs through any gateway.
- **A certificate lists the revocations that it supersedes.** Times would depend on clocks. With a generation number, a gateway could write the highest one, and a restored backup would use a number twice.

Servers list the revocations every 2 s and identify each open session's peer again every 0.5 s. That is 43,200 listings a day for each server. A server that cannot reach the bucket keeps its sessions: it has no new files to give, and closing them would turn every slow store into an outage.

With two sequencers, a relay and 30 ms of store latency, all three had closed a retired office's sessions 1.7 to 2.6 s after `retire` was started, in eight runs on a loaded machine.

The tester's script also withdraws the credentials without `retire`, and that half still failed: no sequencer can see it. So a gateway now leaves its sequencers after 15 s of denials.
That binds only an unchanged program. It costs an office with expired credentials the others' changes, but its own uploads were held already.

A backup copies current versions, so an overwritten list of upgraded keys counts in the copy. Signing it needs the second manual step above. The manual states the limit.

A model tester found four faults in the first build:

- The authority was the oldest version of one object. A versioned backup kept that after the administrator's key was replaced, so a restore trusted the stolen key. It is now the name of an object, whose delete a backup mirrors.
- A self-enrolled key superseded every revocation before the raise, so that a reinstated office needed no `enroll`. That also admitted the stolen gateway for which the office had been retired. A key now supersedes only what preceded its creation.
- `retire` did not know an office that had a key but had never started. `enroll` now records the site's name.
- A TLS key that was already named `sitefs.key` stopped the upgraded gateway. Its own key then has a longer name.

## The upgrade

The format rises only when each gateway has stored its public key, and the raising gateway has seen a signed certificate at each of its sequencers and relays. Otherwise a sequencer of the old release would go on admitting the secret, or a new one without a key would lock everyone out.
The first test of it failed: `doctor` ran 0.1 s after the raise, and the sequencers had not read the list yet. The raise now follows the list by 3 s.

Two ALPN names keep the cases apart, and a client offers one at a time. Offering both would have spared one reconnection in a volume's life, for a third state at each end.

## Uploads without the bucket

| Attempt | Result of `outages/office_without_bucket_stops_uploading.py` |
|---|---|
| 5c889882 | Saves stop after 10 s |
| Lift the hold while the active sequencer admits the gateway's key | Saves cross for the whole 40 s. A directory's rename never does, nor any save beneath it: several rules of the uploader wait for a current feed |
| Take a healthy sequencer's position for the end of the feed | Not built. An idle sequencer that has lost the bucket too still reports itself healthy |
| **Append a record without effect when no poll has succeeded for 5 s** | All of them cross. Once the record is applied, so is all that the feed held before, including a retirement |

The last needs no key, so it works at format version 5 too. It costs one append in 5 s during such an outage. At first it also appended on a store that was only slow: at 2 s a request, the last of nine saves then took 15 to 20 s in four runs, against 15 to 16 s with 5c889882. It now waits while the store answers and the feed is still current, and that save took 15 s in all four. A gateway whose credentials are refused does not use it, and stays held as before.
After a restart of the gateway or of the sequencer, the check that both use one bucket still needs a direct put, so uploads then wait for the bucket.

## Format version 6

Version 6 changes no row and no rule of the apply function. A feature that an older gateway would misread tests `FormatVersion() >= namespace.FormatVersion6`, and adds a row to the table in [the format](../docs/format.md#version-6).
That holds until version 6 is released: no released program writes it, so later features, such as batches or a replica's seal, join it without a new number. A rule of the apply function that joins it can change the digests of volumes that development builds have raised.

A volume below version 5 is raised to 5 at once, and to 6 in the usual way. Raising it straight to 6 would withdraw the secret before its stopped gateways had enrolled.
