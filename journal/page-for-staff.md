# A page for staff

## Problem

In a pilot with real applications, every colliding save succeeded without a message. Users learned of a conflict only by noticing an extra file, three of their
four ways to keep their own version made another conflict, and the dashboard needed the administrator's token. Plotting over a colleague's 200 sheets made 200 copies,
which `conflicts resolve` took one ID at a time.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Whose access check? | A loopback SMB session for each user; a second implementation; the SMB server's functions without a request | The last, as `files.AccessChecker`. A session would count a download as a load, and cannot resolve a conflict. A second implementation would drift |
| Who is the author of a resolution or restore? | The account name; `(administrator)`; the name with a suffix | `alice [portal]`. The check for stale saves has several rules of the form "this user saved it at this site, so their computer knows it", which a browser breaks. This was decided by reading those rules; no loss with the bare name was reproduced |
| Which Kerberos key? | The SMB keytab; channel bindings; an account of its own | Its own. HTTP uses no session key, and a ticket's service name is unauthenticated, so with one key an intercepted SMB logon would open the page. Channel bindings depend on the browser. Neither alternative was built |
| Who is a notice's other author? | A new field in the report; the text of its detail | The text, parsed beside the function that writes it, with a round-trip test. It also covers the notices that are already stored |
| May a user discard a cut-off save? | Yes, after a confirmation; no | No. They recover it and delete the file, which leaves it in history. So no action on the page destroys content |
| Where do temporary pins live? | A file of the portal; the pin's record | `Pin.reservations`. They follow renames, restarts and takeovers as pins do |
| Scripts? | | None. "For all" is a button with hidden fields, the dry run is the confirmation page, and progress is a page that reloads itself. The content security policy can then forbid every script |

## Wrong guesses

- **"A conflict copy keeps its document ID while its author goes on saving."** The first notifier claimed one message for each copy. With two authors saving in turn, each save
  replaced a copy under a new ID: 6 further saves sent 12 further mails. A message now belongs to a name for as long as that has a copy. Each later copy's claim is
  marked as sent, so that a restarted gateway stays silent too. One message for each file and day would have been simpler, and would miss a second, separate conflict.
- **"Copies of one file can be resolved independently."** Keeping the original saves it again under a new ID, so the second copy was refused as changed. The copies of one file now
  run in series, and accept a newer original only if it is a confirmation with the same data.
- **"A page that does not overflow fits."** At 360 pixels the review page had a column one letter wide, and the browser test passed. A screenshot showed it. The test now also checks columns' widths.
- **"The access test covers the rule for history."** It passed with the check of a file's later ACLs removed. It now stores the rename before the revocation, and fails without that check.
- **"Fetching the whole file beside a download would speed it up."** 100 MiB at 250 ms took 8.2 and 8.7 s without that, and 9.6 s with it. It was left out. The floor is about 2 s, and the cause was not found.

## Measurements

The `trio` profile at the 250 ms office, on three cores of a busy machine. One run each.

| Request | Time |
|---|---|
| List 200 conflicts; their dry run | 60 ms; 39 ms |
| Resolve them, 64 at a time | 2.3 s |
| A file's 150 versions, each with its own access check; again | 1.7 s; 88 ms |
| Restore one of them | 0.26 s |
| Search 5,000 files for one; for all | 13 ms; 93 ms |

A search walks the index, so at that rate its 5 seconds cover about two million names. A firm's whole tree needs an index of names, which does not exist.

## An independent test

A model tester who had not written the page used it on the `trio` profile, with curl and an SMB client. Each fix has a test in `test/admin/portal_names_test.go` that failed before it.

| Find | Cause | Change |
|---|---|---|
| "Show everyone's" listed, with downloads, the conflicts in a directory that the user could not list. Own conflicts, cut-off saves and pins followed a move into such a directory, and showed its path | Only the file's ACL was checked. SMB does the same, but there the user must know the name | One rule, `mayDiscoverPath` |
| A history named the other end of a rename inside a closed directory, once that was deleted | The check of an absent path falls back to its nearest ancestor | The same rule, with the removed directory's last ACL |
| A user whose access was revoked was told who had saved the file since | The notifier has no token | It omits the other author if the copy lists any revocation |
| "Stays in history" sent the user to a history that lacks the discarded copy. Nothing said that a colleague had the file open | | The result says where each version is, and a conflict shows its editors |

Requiring every ancestor to be listable was rejected without building it: sitefs has no access-based enumeration, so an unlistable `projects` is how a firm hides its project names, and its users would see no conflict at all.
A directory in which the user saved therefore counts as known, unless it or an ancestor has a later `move_time`. That left two gaps, which [are closed below](#fixes-after-that-test). An offline save after the move counted as knowledge (portal-1), and a harmless rename hid the earlier conflicts from the list (portal-3).
The first version treated every removed directory as unlistable, which hid renames from their own author. The first badge for editors left the name one letter wide at 360 pixels, which only a screenshot showed. No test checks that layout.

No edit was lost in one run of each of these: four resolutions and two restores beside an open writer, three saves from stale editors, a resolution and a restore against a cut-off office, and opposite `conflicts resolve PATH` of 30 files at two offices beside 15 saves.

The slow download did not repeat. Six cold downloads of 100 MiB at 250 ms took 2.27 to 2.31 s, including an old version and one after a restart, and two with `smbclient` took 2.30 and 2.37 s. That was with curl and one store node. No code was changed for it, so the cause of the 8 s remains unknown.

## Fixes after that test

**Messages to a blocked user (portal-2).** `TestBlockedAuthorGetsNoMessage` reproduced it. The sender now reads the bucket's block list before each message, since it may have just left an outage, and marks a blocked user's claim as sent, so no other gateway sends it. If that read fails, its own copy decides. Versions have no SID of their author, so the block of a SID applies through the name that some gateway has matched to it.

**Names in chat messages (portal-5).** The webhook's `subject` and `text` have each name in a code span; mail is unchanged. Backslash escapes were rejected because Slack's markup has none, and zero-width characters because a copied name would no longer match its file. Slack's mentions are delimited by angle brackets, so those are escaped too. `TestNamesStayTextInAChatMessage` checks the posted text. No chat service was tried.

**The start of an outage (portal-4).** A history request that had passed `requireStore` failed with the store's raw error ("the request stalled"), which the page treated as unexpected. `TestPortalReportsTheStartOfAnOutage` reproduced it. The page now asks the monitor after such a failure. An unrelated internal error during an outage therefore also reads as the outage; the log has the real one.

**An offline save after a move (portal-1), and renamed projects (portal-3).** At first three rules were considered and none was built. Comparing feed positions would be exact, but `seen_sequence` is cleared before a version reaches the index, and neither a report nor a directory's move has one: that is a format change. Trusting only directories that have never moved, or only moves made at the saving site, is safe, but would hide users' own conflicts in every renamed project for good, which `TestPortalWorksBeneathAnUnlistableDirectory` forbids. Distrusting only a change of parent still shows a new name given in place.

The wrong guess was that no record has the path that the client used. Each load record has `path_hash`, the directory's path as its own site showed it, and SMB tells that path to any handle, also one that came by an old path.
So no times are compared any more: a directory that has ever moved is known only if one of the user's load records there has the current hash. That closes portal-3 too, as soon as the user opens any file of the directory under its new path.
Until then the page says how many items it hides. A pin's reservation had the same leak, and now has the hash in place of its creation time. `TestPortalHidesAMoveThatTheUsersOfficeHadNotSeen` reproduced the leak.
The costs: records expire after 30 days, and one from another office takes seconds to arrive, for which `TestPortalWorksBeneathAnUnlistableDirectory` now waits.

## Not verified

Kerberos was tested with curl against a Samba KDC. Debian's headless Chromium refused the scheme itself (`ERR_UNSUPPORTED_AUTH_SCHEME`) and showed the password form, so no browser has logged on with a ticket.
Mail was tested without TLS and authentication, on loopback.
