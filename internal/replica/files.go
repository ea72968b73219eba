package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

// SaveFile gives a name a new version with the name, user, author, metadata, content and streams of draft.
// A nonzero save ID or save time in draft is kept, so that a recovered save keeps its identity.
func (t *Transaction) SaveFile(directoryID uint64, draft *record.Version) (*record.Version, error) {
	file := &record.FileChange{DirectoryId: directoryID, ClientId: getClientID(namespace.GetAuthor(draft)), Version: &record.Version{
		SaveId: draft.SaveId, SaveTime: draft.SaveTime,
		Name: draft.Name, User: draft.User, Author: draft.Author, Metadata: draft.Metadata, Content: draft.Content, Streams: draft.Streams,
		DataId: draft.DataId, LineId: draft.LineId,
	}}
	_, err := t.stageFile(file)
	return file.Version, err
}

// NewAuthor returns the author for user at this site. clientGUID is zero for an administrator.
func (v *View) NewAuthor(user string, clientGUID [16]byte) *record.Author {
	return namespace.NewAuthor(user, clientGUID, v.replica.config.Site)
}

// DeleteFile puts a tombstone at key.
func (t *Transaction) DeleteFile(key namespace.Key, actor *record.Author) error {
	node, err := t.lookupFile(key)
	if err != nil {
		return err
	}
	_, err = t.stageFile(newTombstone(key, node.Version, actor))
	return err
}

// RenameFile moves the file at source to name in directoryID, replacing any file there.
func (t *Transaction) RenameFile(source namespace.Key, directoryID uint64, name string, actor *record.Author) (*record.Version, error) {
	node, err := t.lookupFile(source)
	if err != nil {
		return nil, err
	}
	isSameDirectory := t.ResolveDirectoryID(directoryID) == t.ResolveDirectoryID(source.DirectoryID)
	if isSameDirectory && namespace.FoldName(name) == source.Name {
		return t.stageMetadata(source, node.Version, name, node.Version.Metadata)
	}
	version := &record.Version{
		Name: name, User: actor.User, Author: namespace.GetAuthor(node.Version),
		Metadata: node.Version.Metadata, Content: node.Version.Content, Streams: node.Version.Streams,
	}
	if !node.IsPending || !namespace.IsTemporary(source.Name) {
		version.MovedFrom = &record.FileName{DirectoryId: t.ResolveDirectoryID(source.DirectoryID), Name: node.Version.Name}
	}
	if isSameDirectory && namespace.IsBackupName(namespace.FoldName(name), source.Name) {
		version.RenamedFrom, version.WasStoredWhenRenamed = source.Name, !node.IsPending
		// A backup is dated after its source, so that clock skew cannot make an earlier backup win.
		version.SaveTime = max(t.replica.config.Runtime.Now().UnixNano(), node.Version.SaveTime+1)
	}
	destinationID, err := t.stageFile(&record.FileChange{DirectoryId: directoryID, ClientId: getClientID(actor), Version: version})
	if err != nil {
		return nil, err
	}
	tombstone := newTombstone(source, node.Version, actor)
	tombstone.Version.MovedTo = &record.FileName{DirectoryId: t.ResolveDirectoryID(directoryID), Name: name}
	tombstone.IsRenameSource, tombstone.Version.IsRenamed, tombstone.Version.RenamedFrom = true, true, version.RenamedFrom
	_, err = t.stageFile(tombstone, destinationID)
	return version, err
}

// SetFileMetadata replaces the metadata of the file at key without a new save.
func (t *Transaction) SetFileMetadata(key namespace.Key, metadata *record.Metadata) error {
	node, err := t.lookupFile(key)
	if err != nil {
		return err
	}
	_, err = t.stageMetadata(key, node.Version, node.Version.Name, metadata)
	return err
}

func (t *Transaction) stageMetadata(key namespace.Key, shown *record.Version, name string, metadata *record.Metadata) (*record.Version, error) {
	version := proto.CloneOf(shown)
	version.Name, version.Metadata = name, metadata
	_, err := t.stageFile(&record.FileChange{DirectoryId: key.DirectoryID, Version: version, IsMetadataOnly: true})
	return version, err
}

// CopyAside makes a conflict copy of the last live content of key, unless one exists, and returns
// its name. A later write to key in this transaction is stored after the copy.
func (t *Transaction) CopyAside(key namespace.Key) (string, error) {
	key.DirectoryID = t.ResolveDirectoryID(key.DirectoryID)
	node, err := t.Lookup(key)
	if err != nil {
		return "", err
	}
	version := GetLastLive(node.Version)
	if version == nil {
		return "", fmt.Errorf("copy %q aside: %w", key.Name, fs.ErrNotExist)
	}
	name, changeID, err := t.stageConflictCopy(key.DirectoryID, version)
	if t.copyIDs == nil {
		t.copyIDs = map[namespace.Key]uint64{}
	}
	t.copyIDs[key] = changeID
	return name, err
}

// AddConflictCopy makes a conflict copy of a version that has been replaced already, unless one exists,
// and returns its name. The caller retains the version's content.
func (t *Transaction) AddConflictCopy(directoryID uint64, version *record.Version) (string, error) {
	name, _, err := t.stageConflictCopy(directoryID, version)
	return name, err
}

// stageConflictCopy returns the name of the conflict copy of version, and the ID of the change that
// stores it or 0 if it is stored already.
func (t *Transaction) stageConflictCopy(directoryID uint64, version *record.Version) (string, uint64, error) {
	name, node, err := t.findConflictName(directoryID, version.Name, version, true)
	if err != nil || node.IsLive() {
		return name, getLastID(t.replica.pending.queues.get(namespace.NewKey(directoryID, name))), err
	}
	fileID := platform.NewID(t.replica.config.Runtime)
	changeID, err := t.stageFile(&record.FileChange{DirectoryId: directoryID, Version: newConflictVersion(version, name, version.Name, fileID), IsConflictCopy: true})
	return name, changeID, err
}

// findConflictName returns the first conflict name of originalName that holds version or is free.
func (t *Transaction) findConflictName(directoryID uint64, originalName string, version *record.Version, acceptPending bool) (string, Node, error) {
	freeName := ""
	for number := 1; ; number++ {
		name := namespace.ConflictName(originalName, version.Site, number)
		key := namespace.NewKey(directoryID, name)
		node, err := t.Lookup(key)
		if err != nil {
			return "", Node{}, err
		}
		queue := t.replica.pending.queues.get(key)
		isPending := queue != nil
		// A tombstone in the queue could be waiting for the very change that would wait for the copy.
		canWait := acceptPending && !slices.ContainsFunc(queue, func(change *record.Change) bool { return change.GetFile().Version.IsTombstone })
		// Equal bytes are not enough: version may be that copy renamed back, with its tombstone to come.
		holdsVersion := namespace.IsLive(node.Version) && node.Version.SaveId == version.SaveId
		if holdsVersion && node.Directory == nil && (canWait || !isPending) {
			return name, node, nil
		}
		// A directory operation on the name could likewise be waiting for that change.
		if freeName == "" && !node.IsLive() && !isPending && !t.replica.pending.hasOperationOnName(key) {
			freeName = name
		}
		// A deleted copy frees its name, but the search goes on: a later number may hold version.
		if node.Version == nil && node.Directory == nil && freeName != "" {
			return freeName, Node{}, nil
		}
	}
}

func newConflictVersion(version *record.Version, name, originalName string, fileID uint64) *record.Version {
	version = proto.CloneOf(version)
	version.Name, version.ConflictOf = name, originalName
	version.RenamedFrom, version.WasStoredWhenRenamed = "", false
	if version.Metadata != nil {
		version.Metadata.FileId = fileID
	}
	return version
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

// stageFile completes file from what its name shows, and stages it.
func (t *Transaction) stageFile(file *record.FileChange, prerequisiteIDs ...uint64) (uint64, error) {
	r := t.replica
	file.DirectoryId = t.ResolveDirectoryID(file.DirectoryId)
	key, version := GetKey(file), file.Version
	entry, err := t.GetEntry(key)
	if err != nil {
		return 0, err
	}
	shown := t.combine(key, entry, nil, namespace.LocateVersion).Version
	latestTime := max(shown.GetSaveTime(), entry.GetVersion().GetSaveTime())
	if queue := r.pending.queues.get(key); len(queue) > 0 {
		latestTime = max(latestTime, queue[len(queue)-1].GetFile().Version.SaveTime)
	}
	setBase(file, shown, entry)
	now := r.config.Runtime.Now().UnixNano()
	if !file.IsMetadataOnly && !file.IsConflictCopy {
		if version.SaveId == 0 {
			version.SaveId = platform.NewID(r.config.Runtime)
		}
		version.Site = r.config.Site
		version.SaveTime = max(cmp.Or(version.SaveTime, now), latestTime+1)
	}
	if !version.IsTombstone {
		version.Metadata = stampMetadata(version.Metadata, GetLastLive(shown).GetMetadata(), now)
	}
	prerequisiteIDs = append(prerequisiteIDs, t.copyIDs[key], r.pending.getMakeID(key.DirectoryID), r.pending.lastOperationIDs.get(key))
	return t.stageChange(&record.Change{Kind: &record.Change_File{File: file}}, prerequisiteIDs...), nil
}

func setBase(file *record.FileChange, shown *record.Version, entry *record.Entry) {
	file.BaseSaveId, file.BaseWasLive = shown.GetSaveId(), namespace.IsLive(shown)
	file.SeenGeneration = entry.GetGeneration()
}

// stampMetadata returns next with the stamps of previous, raised for each group that differs. An
// unchanged group keeps its stamp, so that a concurrent change to it at another site survives.
func stampMetadata(next, previous *record.Metadata, now int64) *record.Metadata {
	stamped := &record.Metadata{}
	proto.Merge(stamped, next)
	stamped.AttributesStamp, stamped.SecurityStamp = previous.GetAttributesStamp(), previous.GetSecurityStamp()
	if previous == nil {
		return stamped
	}
	if stamped.Attributes != previous.Attributes || !bytes.Equal(stamped.ExtendedAttributes, previous.ExtendedAttributes) {
		stamped.AttributesStamp = max(now, previous.AttributesStamp+1)
	}
	if !bytes.Equal(stamped.SecurityDescriptor, previous.SecurityDescriptor) {
		stamped.SecurityStamp = max(now, previous.SecurityStamp+1)
	}
	return stamped
}
