# Blocking a user

**Problem.** The ransomware procedure disabled the account, but its session and its ticket stayed valid for hours.

| Option | Verdict |
|---|---|
| A feed record and a shared row | Unusable until the last office has upgraded, and in an outage, which is when an administrator has pulled the cable. A gateway that is catching up would learn of it last |
| A configuration key | Needs an edit and a restart in every office |
| **A file on each gateway, merged with one object in the bucket** | Chosen. It costs one GET per gateway every 2 s |

Each user's latest entry wins, so the copies converge in any order. A site confirms by publishing the list's digest in its status after it has ended the sessions.
A silent or old gateway is therefore named as unconfirmed, and never assumed to comply.
