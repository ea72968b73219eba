# Checking the SMB server without Windows or macOS

The share is for Windows and macOS, and neither was available. These checks stood in for them.

## Replaying captures against sitefs and Samba

The requests of eight public captures (Zeek's and Suricata's test suites: Windows browsing and bulk work, macOS mounting and
saving) were sent to a gateway and to Samba 4.17 with `vfs_fruit`, after a fresh logon, with handles remapped and the opened files
created first. The captures are not ours, so neither they nor the replay are in the repository.

Of 2,244 requests, 452 got different statuses at first. One difference was a real fault. While saving, macOS sets a DACL whose only
entry is `S-1-5-88-3-<mode>`, its encoding of `chmod`. Stored as sent, that DACL denies everyone, and the rest of the save failed
with `ACCESS_DENIED`. macOS should send it only to a server that advertises Unix modes, but the result is a locked-out user, so such
a DACL is now ignored. 271 differences remain:

| Requests | sitefs | Samba |
|---|---|---|
| 170 on the Spotlight pipe | no such pipe | opens it |
| 72: opens of the root with the AAPL resolve-ID command, and their closes | success | `INVALID_PARAMETER` |
| 20 on `._*` names | ordinary files | hidden by `vfs_fruit` |
| 4 reads | `END_OF_FILE` | success; not investigated |
| 3 resume-key requests | success | `INTERNAL_ERROR` |
| 2 pipe control codes | success, `INVALID_DEVICE_REQUEST` | `FS_DRIVER_REQUIRED`, `NOT_SUPPORTED` |

## What smbtorture showed in the connection layer

- An unsigned `USER_SESSION_DELETED` is what the specification describes, but Samba's client turns it into `ACCESS_DENIED` when
  signing is required (14 tests). Samba's server echoes the request's signature, and so do we now.
- Twelve of Samba's passes need session binding, so multichannel was built although the plan was to leave it out.
- Re-authentication as anonymous was first allowed, because upstream 4.17.12's tests expect it. Debian's build has the
  December 2026 security fixes, whose tests expect a refusal. Refusing is also simpler: no anonymous token exists any more.

## The Linux kernel client and open files

The first version of the kernel test kept the file open at the reading site while the other site saved, and failed. The trace
showed the lease break and its acknowledgement, and then reads on the old handle but no CREATE: Linux 6.1 gives an existing handle
to every later `open` with the same flags. The server cannot tell those opens from the holder's own reads.

Options were to move the handle to the new version (the holder could read half of each version), to fail its reads (breaks every
long-running reader to help a second process), or to leave it. It is left, and documented. A file that was read and closed, whose
close the kernel defers while it keeps the lease, showed the other site's save after 60 to 240 ms in 11 of 12 trials and after
1,080 ms in one (emulated CPU, busy shared machine, no link delay).

The test first took 350 s. Each 64 KiB write waited about 60 ms, and 140 s remained after replacing the `nc` proxy between guest and
gateway, which does not set `TCP_NODELAY`.

## Domain information against a Samba member server

With rpcclient, a gateway and a Samba 4.17 member of one domain agree on `dsroledominfo`, `lsaquery` for the primary domain, `lookupsids` and `lookupnames` for the user who is logged on.
Only the gateway answers `lsaquery 12`. Only Samba has `lsaquery 6`, `enumtrust`, the `samr` pipe and the domain member bit of `srvinfo`. Whether Explorer needs one of those is not known.
