# K62: skips and expected failures of smbtorture (reviewed)

- **Found by:** a model's review of the journal and tests of 3c69b17.
- **Expired sessions.** The six `session.expire*` tests were run once with a Samba KDC, on a build with 3 s of clock skew and no break of an idle writable handle, for which they have no handler. `expire1n`, `expire1s`, `expire1e` and `expire_disconnect` passed.
  `expire2s` got the expected status for each request up to its last notification, and then failed because the reply to a cancelled request came after a later reply. `expire2e`, run after that failure, got a notification in place of the cancellation, which was not traced. They stay skipped, since the product's skew is 5 minutes.
- **The others** were read, not run. Each is a feature that is not offered, a refusal, or the deliberate break after a write. None returns wrong data.
