//go:build interop

package mutation

// edit replaces the only occurrence of original in a file under internal/.
type edit struct{ path, original, replacement string }

// mutation removes one rule. Only a failure that matches the regular expression expectedFailure counts,
// because any edit changes the order of events, and so may reveal some other fault.
type mutation struct {
	expectedFailure string
	edits           []edit
}

const (
	lostEdit     = "save .* is lost|under no name"
	needlessCopy = "needless conflict copy|hold the same save"
	wrongOrder   = "opposite of the order|went back from|after its removal"
)

var mutations = map[string]mutation{
	"every put has an intent": {"no convergence|has generation", []edit{
		{"filesystem/namespace/apply.go", "a.applyIntent(kind.Intent)", "_ = kind"},
	}},
	"an early commit waits for its packs": {"names the deleted pack", []edit{
		{"replication/feed/delegate.go", "s.waitForPacks(commitCtx, p, put.PendingPackIDs)", "error(nil)"},
	}},
	"a commit waits for its packs": {"names the deleted pack", []edit{
		{"replication/feed/early_commit.go", "put.WaitForPacks(ctx)", "error(nil)"},
	}},
	"content is synced before it is served": {"P5", []edit{
		{"storage/cache/read.go", "if !mayLackManifest && !c.items.HasUnsyncedItems() {", "if true {"},
	}},
	"stored content is synced before its save is retired": {"P5", []edit{
		{"storage/cache/promote.go", "defer c.syncView(c.lifetime, v, content.LocalId)", ""},
	}},
	"the head that a put lost to is published": {"has generation|hides generation", []edit{
		{"replication/feed/commit.go", "if outcomes = append(outcomes, newOutcomeRecord(head)); head.Version.SaveId != header.Head.SaveId {",
			"if head.Version.SaveId != header.Head.SaveId {\nreturn errors.Join(c.publishOutcomes(ctx, outcomes...), c.progress.WaitUntil(ctx, pending.isDone))\n}\n" +
				"if outcomes = append(outcomes, newOutcomeRecord(head)); false {"},
	}},
	"a remotely changed name goes to the front of the upload queue": {"hides generation", []edit{
		{"replication/uploader/wait.go", "level = urgencyRacing", "level = urgencyNone"},
	}},
	"a lost disk is noticed": {lostEdit, []edit{
		{"server/site/disk.go", "s.Volume.RecordBaseLoss(ctx, lastUseTime)", "error(nil)"},
	}},
	"an attempt is journaled": {needlessCopy + "|" + wrongOrder, []edit{
		{"replication/replica/replica.go", "r.pending.restoreQueueInvariant(file)", "file.Attempt = nil"},
		{"replication/uploader/plan.go", "attemptIndex >= 0 || r.WasReplayed", "r.WasReplayed"},
	}},
	"a conflict copy is stored first": {lostEdit, []edit{
		{"replication/replica/files.go", "t.copyIDs[key], ", ""},
		{"replication/replica/reconcile.go", "if copyID != 0 {", "if copyID != 0 && false {"},
	}},
	"a tombstone waits for the destination of its rename": {lostEdit, []edit{
		{"replication/replica/files.go", "t.stageFile(tombstone, nil, destinationID)", "t.stageFile(tombstone, nil, destinationID*0)"},
		{"replication/replica/shown.go", "if !change.GetFile().IsRenameSource {", "if true {"},
	}},
	"a tombstone goes with its replacement": {"vanished", []edit{
		{"replication/uploader/reduce.go", "	count := readyCount\n", "	if readyCount > 0 && getVersion(queue[0]).IsTombstone {\nreturn queue[:1]\n}\ncount := readyCount\n"},
	}},
	"writer IDs are random at each start": {"no convergence", []edit{
		{"replication/feed/publisher.go", "writerID: platform.NewID(client.runtime)", "writerID: uint64(client.config.Site[len(client.config.Site)-1])"},
	}},
	"directory operations apply once": {"applied twice", []edit{
		{"storage/index/transaction.go", "AddOperationID(id uint64) bool {\n", "AddOperationID(id uint64) bool {\nif id != 0 {\nreturn true\n}\n"},
	}},
	"conflicts are checked at acknowledgement": {lostEdit, []edit{
		{"filesystem/staleness/judge.go", "err = t.applyCheck(&check)", "_ = check"},
	}},
	"conflicts are checked at upload": {lostEdit, []edit{
		{"replication/uploader/plan.go", "replica.FindRace(queue, entry); exists", "replica.FindRace(queue, entry); false && exists"},
	}},
	"a save is checked against the version that it removed": {lostEdit, []edit{
		{"filesystem/conflict/version.go", "if isOwnDelete || shown.IsRenamed {", "if false && isOwnDelete {"},
	}},
	"a save is later than every version seen": {needlessCopy + "|is dated before", []edit{
		{"replication/replica/files.go", "latestTime+1", "latestTime*0"},
	}},
	"a stored backup needs no copy": {needlessCopy, []edit{
		{"filesystem/savestep/backup.go", "if !namespace.IsLive(successor) {", "if true {"},
	}},
	"a put waits for its directory": {"one tree", []edit{
		{"replication/replica/files.go", "r.pending.getMakeID(key.DirectoryID), ", ""},
		{"replication/uploader/plan.go", "u.awaitDirectory(r, u.task.key.DirectoryID); !isPresent", "u.awaitDirectory(r, namespace.RootID); !isPresent"},
	}},
	"a lost reply is recognized in the key's versions": {needlessCopy, []edit{
		{"replication/uploader/plan.go", "if isUncertain && ", "if false && isUncertain && "},
	}},
	"the floor is checked after a feed request": {"hash chain|no convergence", []edit{
		{"replication/feed/floor.go", "if sequence <= floor.Position {", "if false {"},
	}},
	"the journal is synced": {lostEdit, []edit{
		{"storage/journal/sync.go", "location.file.Sync()", "func() error { _ = location; return nil }()"},
	}},
	"the journal's directory is synced": {lostEdit, []edit{
		{"storage/journal/sync.go", "if includesDirectory {", "if false {"},
	}},
	"large content is synced": {"P1", []edit{
		{"storage/cache/blob_record.go", "b.syncErr = b.writer.Sync()", "b.syncErr = nil"},
	}},
	"a delete yields to a remote save": {lostEdit, []edit{
		{"filesystem/merge/file.go", "case local.IsDeleted && hasRemoteEdit:", "case false:"},
		{"filesystem/merge/file.go", "assertKeepsEdits(race, result)", ""},
	}},
	"the local state is synced": {lostEdit + "|P5", []edit{
		{"replication/replica/local.go", "r.config.State.Sync()", "error(nil)"},
	}},
	"a handoff version is retained": {"no retained version", []edit{
		{"replication/retention/retention.go", "if namespace.IsRetainedHandoff(replaced, successor) {", "if false && namespace.IsRetainedHandoff(replaced, successor) {"},
	}},
	"another device is another author": {"no retained version", []edit{
		{"filesystem/namespace/author.go", " && a.GetDeviceId() == b.GetDeviceId()", ""},
	}},
	"a colleague's rename onto a file is a handoff": {"no retained version", []edit{
		{"filesystem/namespace/author.go", "!isReplacedByAuthor ||", "false && !isReplacedByAuthor ||"},
		{"replication/replica/files.go", "= hasOneAuthor &&", "= false && hasOneAuthor &&"},
	}},
	"a possibly overwritten version is kept with its file": {"no retained version", []edit{
		{"replication/retention/retention.go", "isPossiblyOverwritten && !p.IsFileGone", "false"},
	}},
	"an ambiguous save marks the replaced version": {"no retained version", []edit{
		{"filesystem/staleness/judge.go", "version.PossiblyOverwrittenSaveId = check.getOriginal().SaveId", ""},
	}},
	"a read after a notification is not a load": {lostEdit, []edit{
		{"filesystem/conflict/load.go", "if evidence.FollowsNotification ||", "if false ||"},
	}},
	"a read under an older lock file is not a load": {lostEdit, []edit{
		{"filesystem/conflict/load.go", "case LockOlder:", "case -1:"},
	}},
	"a new device inherits its user's load record": {needlessCopy + "|" + lostEdit, []edit{
		{"filesystem/conflict/load.go", "return c.getRank() == 0 && c.NamesCurrentVersion", "return !c.IsSameDevice"},
	}},
	"load records reach other sites": {lostEdit, []edit{
		{"replication/loads/fetch.go", "site, batch.Records)", "site, nil)"},
	}},
	"a load record belongs to its path": {lostEdit, []edit{
		{"filesystem/staleness/load_record.go", "id != key.DirectoryID && err == nil {", "false {"},
	}},
	"an append builds on the current version": {needlessCopy, []edit{
		{"filesystem/conflict/verdict.go", "case updatesInPlace:", "case false && updatesInPlace:"},
		{"filesystem/conflict/verdict.go", "if evidence.HasUnwrittenBytes {", "if true {"},
	}},
	"half of a file is a load": {needlessCopy, []edit{
		{"filesystem/conflict/load.go", "halfBytes := (sizeBytes + 1) / 2", "halfBytes := sizeBytes"},
	}},
	"a backup may have any name": {needlessCopy, []edit{
		{"filesystem/savestep/backup.go", "|| continuesFile &&", "|| false && continuesFile &&"},
	}},
	"one line of edits has one conflict copy": {"lines of edits", []edit{
		{"replication/replica/conflict_copy.go", " || conflict.SupersedesCopy(copied, entry.GetVersion())", ""},
		{"replication/replica/conflict_copy.go", ":= conflict.SupersedesCopy(copied, name.Version)", ":= false"},
		{"replication/replica/conflict_copy.go", "&& conflict.SupersedesCopy(copied, name.Version)", "&& false"},
	}},
	"a line of edits ends when its machine may have been away": {lostEdit, []edit{
		{"filesystem/staleness/edit_chain.go", "delete(t.byMachine, key)", ""},
	}},
	"a save is checked against the unstored version that it removed": {lostEdit, []edit{
		{"filesystem/staleness/judge.go", "check.markedRemovalID, err = t.protectRemoved(save)", ""},
	}},
	"a lock file does not vouch for a later version": {"neither a mark", []edit{
		{"filesystem/staleness/load.go", "if plan.bindsLock {", "if true {"},
	}},
	"deleting a conflict copy makes no other": {"copy has returned", []edit{
		{"filesystem/conflict/verdict.go", " && !deleted.IsConflictCopy", ""},
	}},
	"a conflict copy grants only what the file grants": {"exactly its owner", []edit{
		{"replication/replica/copy_access.go", "metadata.SecurityDescriptor = merge.RestrictWithInheritance(", "_ = merge.RestrictWithInheritance("},
		{"filesystem/namespace/resolve.go", "result.Metadata = restrictConflictCopy(", "_ = restrictConflictCopy("},
		{"filesystem/merge/identity.go", ", metadata.GetCopiedDocumentId()", ""},
	}},
	"racing ACL changes are merged": {"was undone", []edit{
		{"filesystem/merge/access.go", "case includesLocal && includesRemote:", "case true:"},
	}},
	"a copied descriptor is not a change": {"installed a stale DACL", []edit{
		{"filesystem/merge/metadata.go", "&& isEarlierDACL(", "&& false && isEarlierDACL("},
	}},
	"metadata stays with its file": {"landed on another file", []edit{
		{"filesystem/merge/identity.go", " && GetDocumentID(a) == GetDocumentID(b)", ""},
	}},
	"a rename takes the file ID from its source": {"both have file ID", []edit{
		{"filesystem/namespace/apply_identity.go", "a.takeFileID(result.Holder)", ""},
	}},
	"a pending rename takes the file ID from other names": {"both have file ID", []edit{
		{"replication/replica/file_ids.go", "if resolution.Metadata.FileId == shown", "if false && resolution.Metadata.FileId == shown"},
	}},
	"a change of metadata that no put carries is published": {"was undone|renamed.dwg.* exactly its owner", []edit{
		{"replication/replica/retire.go", "if r.needsPublication(file) {", "if false {"},
	}},
	"a revocation outlives its file": {"renamed.dwg.* exactly its owner", []edit{
		{"filesystem/namespace/revocations.go", "if !losesFileID &&", "if true || !losesFileID &&"},
	}},
	"a put ends only with a merged version": {"merged stream .* vanished", []edit{
		{"replication/replica/prefix.go", "if IsMetadataOnly(queue[count:]) {", "if true {"},
	}},
	"two files in one conflict copy stay different": {"landed on another file", []edit{
		{"replication/replica/conflict_copy.go", "fileID^merge.GetDocumentID(file.Version.Metadata)", "fileID"},
	}},
	"streams merge one by one": {`stream "`, []edit{
		{"filesystem/merge/file.go", "if race.Local.DocumentID != race.Remote.DocumentID {", "if true {"},
	}},
	"a tag does not undo a delete": {"after its removal", []edit{
		{"filesystem/merge/file.go", "case remote.IsDeleted && !hasLocalEdit:", "case false:"},
	}},
	"an outcome waits for the client's earlier changes": {"shows the files of", []edit{
		{"filesystem/namespace/apply_order.go", "if len(predecessors) == 0 &&", "if true ||"},
	}},
	"a resolver makes an embedded put instead of fencing it": {"shows the files of", []edit{
		{"replication/feed/embedded.go", "GetDeferredOutcome); outcome != nil {", "GetDeferredOutcome); false {"},
	}},
	"a put waits until the client's earlier changes are stored": {"shows the files of", []edit{
		{"replication/uploader/serial.go", "unstored = append(unstored, earlier)", ""},
	}},
	"a put waits for the client's earlier attempts": {"shows the files of", []edit{
		{"replication/uploader/order.go", "return p.change != nil && p.attempt == nil", "return false"},
	}},
	"an exclusive update is hidden": {"hidden update", []edit{
		{"filesystem/openfile/publication.go", "return s.IsExcluded || ", "return "},
	}},
	"a byte-range lock hides an update": {"hidden update", []edit{
		{"filesystem/vfs/exclusion.go", "e.isShareMode || overlaps || isByHolder && e.isActive(now)", "e.isShareMode || false && overlaps"},
	}},
	"an idle writer's update is shown": {"flushed contents", []edit{
		{"filesystem/vfs/exclusion.go", "return now.Sub(e.useTime).Abs() < openfile.HiddenTimeout", "return true"},
	}},
	"a tag does not commit another handle's writes": {"no client saved|under no name", []edit{
		{"filesystem/vfs/commit.go", "err = s.commitWrites(ctx, h.chooseCloseMode())", "for _, s := range b.listDirtySessions() { err = s.commitWrites(ctx, commitAsVersionUnlessHidden) }"},
	}},
	"a file that is never idle is stored": {"flushed contents", []edit{
		{"filesystem/openfile/publication.go", "return !isBacklogged && s.Age >= MaxDraftAge", "return false"},
	}},
	"an open handle stays with its document": {lostEdit, []edit{
		{"filesystem/vfs/document.go", "return known != nil && version != nil && (", "return true || known != nil && version != nil && ("},
	}},
	"a stream follows the renames of its file": {"of the renamed file .* is lost", []edit{
		{"replication/replica/file_ids.go", "for index := 0; index < len(candidates) &&", "for index := 0; movedTo != nil && index < 1 &&"},
	}},
	"flushes do not split a save into partial writes": {lostEdit, []edit{
		{"filesystem/staleness/stale_patch.go", "continuesSeries, err := t.continuesSeries(check, written)", "continuesSeries, err := false, error(nil)"},
	}},
	"a save renames its own temporary file": {"another site's temporary file", []edit{
		{"filesystem/vfs/open.go", "if options.FollowsOwnTemporaryFile {", "if false {"},
		{"filesystem/vfs/temporary_name.go", "if h.isExchangedRemoteFile || key != h.openedKey", "if true || key != h.openedKey"},
	}},
	"two devices behind one address have separate lines of edits": {lostEdit, []edit{
		{"filesystem/staleness/load.go", "\t\t\tloaded.LineId = 0\n", ""},
	}},
	"hidden data is stored as a draft": {"reported as a draft", []edit{
		{"replication/drafts/drafts.go", "isDue = now.Sub(d.unstoredSince).Abs() >= storeDelay", ""},
	}},
}
