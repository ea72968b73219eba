package replica

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// maxPreviousNameCount bounds Version.previous_names. A file whose stored name is dropped gets a new file ID.
	maxPreviousNameCount = 8
)

// SaveFile gives a name a new version with the name, user, author, metadata, content and streams of draft.
// A nonzero save ID or save time in draft is kept, so that a recovered save keeps its identity. The caller
// may edit the result until the transaction commits.
func (t *Transaction) SaveFile(directoryID uint64, draft *record.Version) (*record.Version, error) {
	if draft.Metadata.GetInheritance() != nil { // An earlier version describes no creation of the present.
		draft = namespace.WithMetadata(draft, proto.CloneOf(draft.Metadata))
		draft.Metadata.Inheritance = nil
	}
	return t.SaveEdit(directoryID, draft, nil, namespace.GetAuthor(draft))
}

// SaveEdit is SaveFile for a draft that actor made by writing to the version opened, which may be nil.
func (t *Transaction) SaveEdit(directoryID uint64, draft, opened *record.Version, actor *record.Author) (*record.Version, error) {
	return t.saveDraft(directoryID, draft, opened, actor, nil)
}

// saveDraft is SaveEdit with the parameter previous of stageFile.
func (t *Transaction) saveDraft(directoryID uint64, draft, opened *record.Version, actor *record.Author, previous *record.Metadata) (*record.Version, error) {
	file := &record.FileChange{DirectoryId: directoryID, ClientId: getClientID(actor), Version: &record.Version{
		SaveId: draft.SaveId, SaveTime: draft.SaveTime,
		Name: draft.Name, User: draft.User, Author: draft.Author, Metadata: draft.Metadata, Content: draft.Content, Streams: draft.Streams,
		DataId: draft.DataId, LineId: draft.LineId,
	}}
	// Another site may have moved the opened file away, and its ID with it.
	file.Version.HasStoredFileId = namespace.IsLive(opened)
	t.setOpened(file, opened)
	// A write of only named streams, which macOS makes when it opens a file, does not resolve a conflict.
	if key := GetKey(file); opened.GetConflictOf() != "" && draft.DataId == namespace.GetDataID(opened) && t.showsStoredCopy(key, draft.DataId) {
		file.Version.ConflictOf = opened.ConflictOf
	}
	_, err := t.stageFile(file, previous)
	return file.Version, err
}

// showsStoredCopy reports whether key shows a conflict copy with dataID, and has stored one.
func (t *Transaction) showsStoredCopy(key namespace.Key, dataID uint64) bool {
	entry, _ := t.GetEntry(key)
	node, _ := t.Lookup(key)
	isCopy := func(version *record.Version) bool {
		return namespace.IsLive(version) && version.ConflictOf != "" && namespace.GetDataID(version) == dataID
	}
	return isCopy(entry.GetVersion()) && isCopy(node.Version)
}

// setOpened lets the uploader, which hashes the content anyway, find out that file changes no data.
func (t *Transaction) setOpened(file *record.FileChange, opened *record.Version) {
	if namespace.IsLive(opened) && opened.Content.GetSize() == file.Version.Content.GetSize() && namespace.DataSize(opened) == namespace.DataSize(file.Version) {
		file.OpenedDataId = namespace.GetDataID(opened)
		file.OpenedHash = t.replica.config.Cache.GetHash(opened.Content)
	}
}

// NewAuthor returns the author for user at this site. clientGUID is zero for an administrator.
func (v *View) NewAuthor(user string, clientGUID [16]byte) *record.Author {
	return namespace.NewAuthor(user, clientGUID, v.replica.config.Site)
}

// carryAuthor is namespace.CarryAuthor from format version 5 on. An earlier release encodes Author.save_time in other index rows.
func (v *View) carryAuthor(version *record.Version, user string) *record.Author {
	if v.FormatVersion() < namespace.FormatVersion5 {
		return namespace.GetAuthor(version)
	}
	return namespace.CarryAuthor(version, user)
}

// DeleteFile puts a tombstone at key.
func (t *Transaction) DeleteFile(key namespace.Key, actor *record.Author) error {
	node, err := t.lookupFile(key)
	if err != nil {
		return err
	}
	holderIDs, err := t.secureRenameSource(key, node)
	if err != nil {
		return err
	}
	moveIDs, err := t.listMovesAside(key.DirectoryID)
	if err != nil {
		return err
	}
	_, err = t.stageFile(newTombstone(key, node.Version, actor), nil, append(holderIDs, moveIDs...)...)
	return err
}

// RenameFile moves the file at source to name in directoryID, replacing any file there. The caller may edit
// the result until the transaction commits.
func (t *Transaction) RenameFile(source namespace.Key, directoryID uint64, name string, actor *record.Author) (*record.Version, error) {
	source.DirectoryID = t.ResolveDirectoryID(source.DirectoryID)
	destination := namespace.NewKey(t.ResolveDirectoryID(directoryID), name)
	node, err := t.lookupFile(source)
	if err != nil {
		return nil, err
	}
	if destination == source {
		return t.stageMetadata(source, node.Version, name, node.Version.Metadata)
	}
	version := t.newRenamedVersion(source, node, destination)
	version.Name, version.User, version.Author = name, actor.User, t.carryAuthor(node.Version, actor.User)
	file := &record.FileChange{DirectoryId: destination.DirectoryID, ClientId: getClientID(actor), Version: version}
	previous := node.Version.Metadata
	original, err := t.findSavedOriginal(source, destination, node.Version.SaveTime)
	if err != nil {
		return nil, err
	}
	if version.RenamedFrom != "" && merge.IsSameDocument(previous, original.GetMetadata()) { // The older backup lacks its access changes.
		original = nil
	}
	continued, predecessor, err := t.continueDocument(destination.DirectoryID, version.Metadata, original.GetMetadata())
	if err != nil {
		return nil, err
	}
	if predecessor != nil {
		previous, version.Metadata = predecessor, continued
		version.DocumentNames = t.listDocumentNames(destination, original)
		if err := t.startBranch(destination, continued); err != nil {
			return nil, err
		}
		if isWrittenByClient := !version.HasStoredFileId && version.Content.GetLocalId() != 0 && node.Version.ConflictOf == ""; isWrittenByClient {
			t.setOpened(file, original)
		}
	} else if !merge.HaveSameDACL(continued, version.Metadata) { // It has lost what the original has revoked.
		version.Metadata = continued
	}
	replaced, err := t.Lookup(destination)
	if err != nil {
		return nil, err
	}
	// The file may be a save of the document or an unrelated one. A resolution must not replace it.
	if isReuse := replaced.Version.GetIsTombstone() && replaced.Version.User != actor.User; isReuse && predecessor != nil && t.FormatVersion() >= namespace.FormatVersion5 {
		continued.NameReuseId = continued.FileId
	}
	// The version names the device that wrote its content, and not the one that renames it.
	hasOneAuthor := namespace.IsLive(replaced.Version) && namespace.IsSameAuthor(namespace.GetAuthor(replaced.Version), version.Author)
	version.FollowsHandoff = hasOneAuthor && !namespace.IsSameAuthor(actor, version.Author)
	destinationID, err := t.stageFile(file, previous, t.copyIDs[source], t.findReturnPrerequisite(source, node, destination))
	if err != nil {
		return nil, err
	}
	tombstone := newTombstone(source, node.Version, actor)
	tombstone.IsRenameSource = true
	tombstone.Version.IsRenamed = true
	tombstone.Version.RenamedFrom = version.RenamedFrom
	tombstone.Version.MovedTo = &record.FileName{DirectoryId: destination.DirectoryID, Name: name}
	_, err = t.stageFile(tombstone, nil, destinationID)
	return version, err
}

// continueDocument returns merge.Continue for a temporary file that replaces original, which may be nil, in directoryID.
// If that continues the document, predecessor is the metadata to derive it from.
func (v *View) continueDocument(directoryID uint64, temporary, original *record.Metadata) (continued, predecessor *record.Metadata, err error) {
	continued = merge.Continue(temporary, original)
	if original == nil {
		return continued, nil, nil
	}
	if len(original.SecurityDescriptor) == 0 && len(continued.SecurityDescriptor) > 0 { // Storing an inherited DACL is no change.
		original = proto.CloneOf(original)
		original.SecurityDescriptor, err = v.ResolveFileDescriptor(directoryID, original)
		if merge.HaveSameEntries(continued, original) { // Nor is storing an owner, which would count as a revocation.
			original.SecurityDescriptor = continued.SecurityDescriptor
		}
	}
	// A DACL that the original never had belongs to another file, such as one that had the name a moment ago.
	if err != nil || !merge.HaveSameEntries(continued, original) {
		return continued, nil, err
	}
	continued.CopiedDocumentId, continued.WinnerDocumentId = original.CopiedDocumentId, original.WinnerDocumentId
	return continued, original, nil
}

func (t *Transaction) newRenamedVersion(source namespace.Key, node Node, destination namespace.Key) *record.Version {
	shown := node.Version
	sourceName := &record.FileName{DirectoryId: source.DirectoryID, Name: shown.Name}
	version := &record.Version{
		Metadata: shown.Metadata, Content: shown.Content, Streams: shown.Streams, DocumentNames: shown.DocumentNames,
		PreviousNames: append(slices.Clone(shown.PreviousNames), sourceName), HasStoredFileId: shown.HasStoredFileId || !node.IsPending,
	}
	if len(version.PreviousNames) > maxPreviousNameCount {
		version.PreviousNames = slices.Delete(version.PreviousNames, 1, 2)
	}
	if version.HasStoredFileId || shown.MovedFrom != nil || !namespace.IsTemporary(source.Name) {
		version.MovedFrom = sourceName
	}
	if source.DirectoryID == destination.DirectoryID && namespace.IsBackupName(destination.Name, source.Name) {
		version.RenamedFrom, version.WasStoredWhenRenamed = source.Name, !node.IsPending
	}
	// Clock skew must neither make an earlier backup win, nor disorder the file's history.
	version.SaveTime = max(t.replica.config.Runtime.Now().UnixNano(), shown.SaveTime+1)
	return version
}

// listDocumentNames returns Version.document_names for a temporary file that continues original at key.
func (t *Transaction) listDocumentNames(key namespace.Key, original *record.Version) []*record.FileName {
	names := slices.DeleteFunc(slices.Concat(original.DocumentNames, original.PreviousNames), func(name *record.FileName) bool {
		return namespace.IsTemporary(name.Name) || namespace.GetNameKey(name) == key
	})
	if len(names) == 0 {
		return nil
	}
	return names[:min(len(names), maxPreviousNameCount)]
}

// findSavedOriginal returns the file that a rename continues, because it is the last step of a save by
// temporary file, or nil if the rename puts another file at destination. writeTime is the save time of source.
func (t *Transaction) findSavedOriginal(source, destination namespace.Key, writeTime int64) (*record.Version, error) {
	// Not every application uses a name that looks temporary, but each renames its file right after writing it.
	queue := t.GetQueue(source)
	isJustCreated := len(queue) > 0 && len(queue[len(queue)-1].GetFile().Version.PreviousNames) == 0 &&
		slices.ContainsFunc(queue, func(change *record.Change) bool {
			return !change.GetFile().BaseWasLive && !change.GetFile().IsConflictCopy
		})
	isTemporary := savestep.IsTemporaryLocation(t, source)
	if !isTemporary && (!isJustCreated || source.DirectoryID != destination.DirectoryID) {
		return nil, nil
	}
	node, err := t.Lookup(destination)
	original := namespace.GetLastLive(node.Version)
	if err != nil || original == nil {
		return nil, err
	}
	isRecent := t.replica.config.Runtime.Now().Sub(time.Unix(0, node.Version.SaveTime)) <= savestep.GapTimeout
	isStalledSave := time.Duration(node.Version.SaveTime-writeTime).Abs() <= savestep.GapTimeout
	if node.Version.IsTombstone && !isRecent && !isStalledSave {
		return nil, nil
	}
	if !isTemporary {
		if hasChange, err := t.hasAccessChangeAfterRename(node.Version); hasChange || err != nil {
			return nil, err
		}
	}
	return original, nil
}

// hasAccessChangeAfterRename reports whether version is the tombstone of a file that was renamed to an ordinary name, and
// whose DACL a client has changed under that name. No save does that to its backup.
func (t *Transaction) hasAccessChangeAfterRename(version *record.Version) (bool, error) {
	if !isRenamedToOrdinaryName(version) {
		return false, nil
	}
	stamp, _ := t.replica.accessChangeStamps.Get(merge.GetDocumentID(version.Replaced.GetMetadata()))
	if version.Site == t.replica.config.Site && stamp > version.SaveTime {
		return true, nil
	}
	key := namespace.GetNameKey(version.MovedTo)
	renamed, lookupErr := t.Lookup(key)
	entry, entryErr := t.GetEntry(key)
	if err := cmp.Or(lookupErr, entryErr); err != nil || !merge.IsSameDocument(renamed.Version.GetMetadata(), version.Replaced.GetMetadata()) {
		return false, err
	}
	return slices.ContainsFunc(merge.ListDACLChanges(renamed.Version.Metadata), func(change *record.AccessChange) bool {
		if change.Site == version.Site {
			return change.Stamp > version.SaveTime
		}
		// Another site has shown the new name only if it had received the entry there.
		return change.Site != "" && entry.GetVersion().GetSaveId() == renamed.Version.SaveId && change.SeenSequence >= entry.Sequence
	}), nil
}

// SetFileMetadata replaces the metadata of the file at key without a new save.
func (t *Transaction) SetFileMetadata(key namespace.Key, metadata *record.Metadata, user string) error {
	node, err := t.lookupFile(key)
	if err != nil {
		return err
	}
	changed, err := t.stageMetadata(key, node.Version, node.Version.Name, metadata)
	if err == nil {
		t.attributeAccessChange(changed.Metadata, node.Version.Metadata, user)
	}
	if err == nil && !merge.HaveSameDACL(metadata, node.Version.Metadata) {
		err = cmp.Or(t.addRenameSourceName(changed), t.addSeparateBranches(changed))
		const stampSizeBytes = 64
		t.replica.accessChangeStamps.Set(merge.GetDocumentID(changed.Metadata), changed.Metadata.SecurityStamp, stampSizeBytes)
	}
	return err
}

// addRenameSourceName adds the source of a half-stored rename of this site to the document names of version. Another
// site's save may have kept the file there without this site's knowledge.
func (t *Transaction) addRenameSourceName(version *record.Version) error {
	source, err := t.replica.getFileLocation(namespace.GetSourceLocationID(version.Metadata))
	queue := t.GetQueue(source)
	if err != nil || len(queue) == 0 || len(version.DocumentNames) >= maxPreviousNameCount {
		return err
	}
	last := queue[len(queue)-1].GetFile()
	isListed := slices.ContainsFunc(version.DocumentNames, func(name *record.FileName) bool { return namespace.GetNameKey(name) == source })
	if !isListed && last.IsRenameSource && merge.IsSameDocument(last.Version.Replaced.GetMetadata(), version.Metadata) {
		version.DocumentNames = append(slices.Clip(version.DocumentNames), &record.FileName{DirectoryId: source.DirectoryID, Name: last.Version.Name})
	}
	return nil
}

func (t *Transaction) stageMetadata(key namespace.Key, shown *record.Version, name string, metadata *record.Metadata) (*record.Version, error) {
	version := namespace.WithMetadata(shown, metadata)
	version.Name = name
	file := &record.FileChange{DirectoryId: key.DirectoryID, Version: version, IsMetadataOnly: true}
	if queue := t.GetQueue(key); len(queue) > 0 {
		if last := queue[len(queue)-1].GetFile(); last.Version.SaveId == shown.SaveId {
			file.OpenedDataId, file.OpenedHash = last.OpenedDataId, last.OpenedHash
		}
	}
	_, err := t.stageFile(file, nil)
	return version, err
}

func newTombstone(key namespace.Key, replaced *record.Version, actor *record.Author) *record.FileChange {
	return &record.FileChange{
		DirectoryId: key.DirectoryID, ClientId: getClientID(actor),
		Version: &record.Version{Name: replaced.Name, User: actor.User, Author: actor, IsTombstone: true, Replaced: replaced},
	}
}

func (t *Transaction) lookupFile(key namespace.Key) (Node, error) {
	node, err := t.Lookup(key)
	if err == nil && !namespace.IsLive(node.Version) {
		err = fmt.Errorf("look up file %q: %w", key.Name, fs.ErrNotExist)
	}
	return node, err
}

// stageFile completes file from what its name shows, and stages it. previous is the metadata that the
// change derives from. If it is nil, that is the metadata of the shown file, provided it is the same file.
func (t *Transaction) stageFile(file *record.FileChange, previous *record.Metadata, prerequisiteIDs ...uint64) (uint64, error) {
	r := t.replica
	file.DirectoryId = t.ResolveDirectoryID(file.DirectoryId)
	key, version := GetKey(file), file.Version
	entry, err := t.GetEntry(key)
	if err != nil {
		return 0, err
	}
	queue := r.pending.queues.get(key)
	node, err := t.showFile(key, entry, namespace.LocateVersion)
	if err != nil {
		return 0, err
	}
	if !node.IsPending {
		t.supersedeOverridden(queue, entry)
	}
	setBase(file, node.Version)
	r.saveSteps.Label(file, previous != nil, r.config.Runtime.Now())
	file.SeenGeneration = entry.GetGeneration()
	now := r.config.Runtime.Now().UnixNano()
	if !file.IsMetadataOnly && !file.IsConflictCopy {
		latestTime := entry.GetVersion().GetSaveTime()
		if len(queue) > 0 {
			latestTime = max(latestTime, queue[len(queue)-1].GetFile().Version.SaveTime)
		}
		if version.SaveId == 0 {
			version.SaveId = platform.NewID(r.config.Runtime)
		}
		version.Site = r.config.Site
		version.SaveTime = max(cmp.Or(version.SaveTime, now), latestTime+1)
	}
	if !file.IsMetadataOnly {
		if version.ReplacedDescriptor, err = t.resolveReplacedDescriptor(key.DirectoryID, node.Version); err != nil {
			return 0, err
		}
	}
	var recreated *record.Metadata
	if previous == nil && !version.IsTombstone && !file.IsMetadataOnly {
		if recreated, err = t.continueRecreatedFile(key, version, node.Version); err != nil {
			return 0, err
		}
	}
	if !version.IsTombstone {
		inheritance := version.Metadata.GetInheritance()
		t.deriveMetadata(key, version, cmp.Or(previous, recreated), node.Version, entry)
		if recreated != nil {
			version.Metadata.Inheritance = inheritance
		}
		separateInheritedDACL(version.Metadata, recreated)
		if version.UnchangedFields = namespace.FindUnchangedFields(version, node.Version); node.IsPending {
			version.UnchangedFields &= node.Version.UnchangedFields // One put or record can store both changes.
		}
		if err := t.restrictStagedCopy(key, version); err != nil {
			return 0, err
		}
	}
	_, file.FollowsConflictCopy = t.copyIDs[key]
	prerequisiteIDs = append(prerequisiteIDs, t.copyIDs[key], r.pending.getMakeID(key.DirectoryID), r.pending.lastOperationIDs.get(key))
	return t.stageChange(&record.Change{Kind: &record.Change_File{File: file}}, prerequisiteIDs...), nil
}

// deriveMetadata records in version what a merge needs to know about the origin of its metadata and its file
// ID. base is what its name shows, and entry the stored head.
func (t *Transaction) deriveMetadata(key namespace.Key, version *record.Version, previous *record.Metadata, base *record.Version, entry *record.Entry) {
	id, shown := version.Metadata.GetFileId(), namespace.GetLastLive(base)
	isUndelete := previous == nil && base.GetIsTombstone() && merge.IsSameDocument(shown.GetMetadata(), version.Metadata)
	if isUndelete { // Its metadata is old rather than changed, and another site may have moved its ID meanwhile.
		previous = version.Metadata
		version.PreviousNames, version.DocumentNames = shown.PreviousNames, shown.DocumentNames
		version.HasStoredFileId = true
	} else if previous == nil && shown != nil && shown.Metadata.GetFileId() == id {
		previous = shown.Metadata
		version.PreviousNames, version.DocumentNames = shown.PreviousNames, shown.DocumentNames
		version.HasStoredFileId = shown.HasStoredFileId || namespace.GetLastLive(entry.GetVersion()).GetMetadata().GetFileId() == id
	}
	documentID, inheritance := merge.GetDocumentID(previous), version.Metadata.GetInheritance()
	version.Metadata = merge.Derive(version.Metadata, previous, t.replica.config.Runtime.Now().UnixNano())
	if version.Metadata.DocumentId = documentID; documentID == id {
		version.Metadata.DocumentId = 0
	}
	if previous == nil {
		version.Metadata.Inheritance = cmp.Or(inheritance, t.DescribeInheritance(key.DirectoryID, version.Metadata, nil))
	}
	version.SeenSequence = t.Position()
	if changes := version.Metadata.AccessChanges; version.Metadata.SecurityStamp != previous.GetSecurityStamp() { // Derive has added one.
		changes[len(changes)-1].SeenSequence = version.SeenSequence
	}
	t.attributeAccessChange(version.Metadata, previous, version.User)
}

// attributeAccessChange records the origin of the access change, if any, that merge.Derive has added to previous to give metadata.
func (t *Transaction) attributeAccessChange(metadata, previous *record.Metadata, user string) {
	if t.FormatVersion() >= namespace.FormatVersion5 && metadata.SecurityStamp != previous.GetSecurityStamp() && len(metadata.AccessChanges) > 0 {
		change := metadata.AccessChanges[len(metadata.AccessChanges)-1]
		change.Site, change.User, change.SeenSequence = t.replica.config.Site, user, t.Position()
	}
}

func setBase(file *record.FileChange, base *record.Version) {
	file.BaseSaveId = base.GetSaveId()
	file.BaseWasLive = namespace.IsLive(base)
	file.BaseDataId = base.GetDataId()
	if deleted := base.GetReplaced(); deleted != nil { // Undoing a delete is no edit, so it gives way to one.
		file.BaseDataId = namespace.GetDataID(deleted)
	}
	file.BaseStreams = base.GetStreams()
}
