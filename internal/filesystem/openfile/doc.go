// Package openfile decides what the devices that write one stream of a file read, and what becomes a
// draft, a version or a conflict copy. It has no lock, clock or I/O, and never sees a byte of content:
// each method is an event, and returns the Effects that the caller applies to the contents.
//
// A Stream has a head, which is the version under its name, a Session for each device that has it open
// for writing, and drafts, which are flushed but not yet published. A write changes only its session.
// A read, a lock or an append first merges the writes of the others. A flush merges the session with the
// head and the drafts, and what does not merge is kept separately. See journal/write-sessions.md.
//
// The caller's obligations:
//
//  1. Serialize the calls on a Stream and its sessions, and apply the Effects of one, in order, before
//     the next.
//  2. Write: PrepareWrite, change the content Session.Content, then RecordWrite or RefuseWrite. No other
//     call may come between the first and the last. A resize is only RecordResize or RefuseResize.
//  3. Flush: PlanFlush, seal Flush.Source as Flush.Draft.Content, make that durable, then ConfirmFlush.
//     After a failure call CancelFlush. Only Read, Lock, QuerySize, Load and Open may come in between.
//  4. Publish a draft: store it as Draft.Placement says, keep Draft.Replaced, then call Publish.
//  5. Close: PrepareClose, flush, publish unless the draft must stay hidden, then Session.Close. The caller may
//     store Flush.Draft as a version directly, and then call ConfirmFlush and Publish.
//  6. Disconnect: leave the session open while its client may reclaim it. Otherwise keep Session.Content
//     as a cut-off save if IsDirty, and call Session.Close. Its flushed writes stay in their draft.
//  7. Data from elsewhere, such as another site: use a new Stream for it. Open sessions stay in the old one, whose
//     next draft the caller's check for stale saves finds outdated.
package openfile
