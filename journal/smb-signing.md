# SMB signing

Signing is required by default, as Windows 11 requires it, so every byte passes through a MAC. `allow_unsigned` saves that cost
and lets anyone on the path take over or relay a session.

## Speed

`go test -bench Protect ./internal/server/smb/smbcrypto`, one core of a shared AMD EPYC machine, one run:

| Algorithm | 192 bytes | 1 MiB |
|---|---|---|
| CMAC through `cipher.Block` | 430 ns | 730 MB/s |
| CMAC in AES-NI assembly | 240 ns | 1,120 MB/s |
| HMAC-SHA256 | 520 ns | 1,370 MB/s |
| GMAC | 200 ns | 3,790 MB/s |
| AES-128-GCM encryption | 170 ns | 3,150 MB/s |
| AES-128-CCM encryption | 1,500 ns | 930 MB/s |

Go exports neither CMAC nor CCM. CMAC is the only choice on SMB 3.0 and for Windows 10.
 It is a serial chain of ten AES rounds per block, 40 cycles at 4 cycles of latency each, and the assembly
loop has nothing else on that chain. Going faster needs several messages at once, so large requests are verified and signed on
separate goroutines. Interleaving several messages on one core was not tried.

## What to negotiate

A signed transfer by smbclient is bound by the client's one thread. Current Samba clients no longer offer GMAC, and their CMAC took half of their
time. They also offer HMAC-SHA256. 256 MiB on the shared machine, in MiB/s, by the negotiated request size:

| Size | Put, CMAC | Put, HMAC | Get, CMAC | Get, HMAC |
|---|---|---|---|---|
| 8 MiB (before, with CMAC) | 181 | 174, 177 | 402 | 466, 514 |
| 2 MiB | 196 | 182, 178 | 480 | 521, 508 |
| 1 MiB (chosen, with HMAC) | 306 | 454, 456 | 363 | 514, 571 |
| 256 KiB | 291 | 468, 426 | 328 | 498, 473 |

From 2 MiB on, the client of a put was idle for half of the time. The likely cause is that such writes take huge pages for the page cache, which
this virtual machine gets slowly from its host; that was not confirmed. Without SHA extensions HMAC would be slower than CMAC; no such processor was measured.
Samba can be configured to negotiate the same, and the benchmark's `samba-tuned` is. It is then level: in three alternating runs on the shared machine it put 508 MiB/s
(504-640) and got 511 (483-617), against the gateway's 521 (465-530) and 574 (566-615). So the gain over Samba is one of defaults.

## GMAC and multichannel

The GMAC nonce is the message ID, which starts again on each connection. Binding a second connection signs its first messages with
the session's key, so nonces repeat, and a repeated nonce reveals the authentication key. The first version had this flaw, as the
specification does. It came to light when smbtorture's `signing-aes-128-gmac-broken` failed: Samba's fix (CVE-2026-126983) removes
GMAC altogether.

We keep GMAC, at 3.4 times CMAC's speed, and give up multichannel for it: a GMAC connection is not offered multichannel, and a
request to bind a GMAC session gets an unsigned refusal. For the same reason no reply is signed unless its request verified, and
interim replies, which share their final reply's message ID, are never signed.

Since the packaged smbclient cannot use GMAC, it was checked once with Debian's earlier 4.17.12+dfsg-0+deb12u2 (a 20 MB file up and
down), and unit tests pin the nonce layout.
