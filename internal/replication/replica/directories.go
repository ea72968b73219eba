package replica

import (
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// maxClockSkew bounds how far into the future the removal of a directory is dated.
const maxClockSkew = 24 * time.Hour

// MakeDirectory creates a directory and returns its ID, which is also its file ID.
func (t *Transaction) MakeDirectory(parentID uint64, name string, metadata *record.Metadata, user string) (uint64, error) {
	for {
		id := platform.NewID(t.replica.config.Runtime)
		existing, err := t.replica.getDirectory(id)
		if err != nil {
			return 0, err
		}
		if existing == nil {
			t.stageMake(id, t.ResolveDirectoryID(parentID), name, metadata, user)
			return id, nil
		}
	}
}

func (t *Transaction) stageMake(id, parentID uint64, name string, metadata *record.Metadata, user string) {
	metadata = merge.Derive(metadata, nil, 0)
	metadata.FileId, metadata.DocumentId = id, 0
	operation := &record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: id, ParentId: parentID, Name: name, Metadata: metadata, User: user}
	// If the move that frees the name is void, the directory there is the one that this was to replace.
	followsMove := t.GetChange(t.replica.pending.lastOperationIDs.get(namespace.NewKey(parentID, name))).GetDirectoryOperation().GetKind() == record.DirectoryOperation_KIND_MOVE
	parent, _ := t.replica.getDirectory(parentID) // The commit meets the same error.
	metadata.Inheritance = t.DescribeInheritance(parentID, metadata, nil)
	operation.NeverMerge = followsMove || namespace.IsTemporaryDirectory(parent.GetName(), name)
	t.stageOperation(operation, t.listDestinationPrerequisites(parentID, name)...)
}

// MoveDirectory renames a directory to the free name in parentID.
func (t *Transaction) MoveDirectory(id, parentID uint64, name, user string) error {
	directory, err := t.requireDirectory(id)
	if err != nil {
		return err
	}
	parentID = t.ResolveDirectoryID(parentID)
	ancestors, err := t.replica.listAncestors(parentID)
	if err != nil {
		return err
	}
	if err := t.delaySwap(directory.Id, namespace.NewKey(parentID, name)); err != nil {
		return err
	}
	// Until the destination's pending moves apply, the feed might see this move as a cycle.
	prerequisiteIDs := t.listDestinationPrerequisites(parentID, name)
	for _, ancestor := range ancestors {
		prerequisiteIDs = append(prerequisiteIDs, getLastID(t.replica.pending.operations[ancestor.Id]))
	}
	t.stageOperation(&record.DirectoryOperation{
		Kind: record.DirectoryOperation_KIND_MOVE, DirectoryId: directory.Id, ParentId: parentID, Name: name, PreviousMoveId: directory.LastMoveId, User: user,
		SeenSequence: t.Position(),
	}, prerequisiteIDs...)
	return nil
}

// RemoveDirectory removes an empty directory.
func (t *Transaction) RemoveDirectory(id uint64, user string) error {
	directory, err := t.requireDirectory(id)
	if err != nil {
		return err
	}
	times, err := t.GetStoredDirectoryTimes(directory.Id)
	if err != nil {
		return err
	}
	var prerequisiteIDs []uint64
	lastChangeTime := namespace.ConvertFromFileTime(times.LastEntryTime).UnixNano()
	t.replica.pending.queues.visitDirectory(directory.Id, "", func(_ namespace.Key, queue []*record.Change) bool {
		prerequisiteIDs = append(prerequisiteIDs, getLastID(queue))
		lastChangeTime = max(lastChangeTime, queue[len(queue)-1].GetFile().Version.SaveTime)
		return true
	})
	t.replica.pending.lastOperationIDs.visitDirectory(directory.Id, "", func(_ namespace.Key, changeID uint64) bool {
		prerequisiteIDs = append(prerequisiteIDs, changeID)
		lastChangeTime = max(lastChangeTime, t.GetChange(changeID).GetDirectoryOperation().GetTime())
		return true
	})
	operation := &record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_REMOVE, DirectoryId: directory.Id, User: user, PreviousMoveId: directory.LastMoveId}
	for _, stream := range directory.Streams {
		operation.Streams = append(operation.Streams, &record.InlineStream{Name: stream.Name, WriteStamp: stream.WriteStamp})
	}
	t.stageOperation(operation, prerequisiteIDs...)
	// History needs the directory to outlast its files, although another site's clock may have dated those.
	if lastChangeTime > operation.Time && lastChangeTime < operation.Time+int64(maxClockSkew) {
		operation.Time = lastChangeTime
	}
	return nil
}

// SetDirectoryMetadata replaces the metadata and named streams of a directory.
func (t *Transaction) SetDirectoryMetadata(id uint64, metadata *record.Metadata, streams []*record.InlineStream, user string) error {
	directory, err := t.requireDirectory(id)
	if err != nil {
		return err
	}
	now := t.replica.config.Runtime.Now().UnixNano()
	previous := directory.Metadata
	if previous == nil {
		previous = &record.Metadata{}
	}
	metadata = merge.Derive(metadata, previous, now)
	t.attributeAccessChange(metadata, previous, user)
	metadata.AttributesStamp = max(now, previous.AttributesStamp+1) // It also covers times and streams.
	metadata.Ancestors = merge.AppendAncestor(previous.Ancestors, previous)
	changedNames := listChangedStreams(directory.Streams, streams)
	streams = slices.Clone(streams)
	for index, stream := range streams {
		if slices.Contains(changedNames, namespace.FoldName(stream.Name)) {
			streams[index] = &record.InlineStream{Name: stream.Name, Data: stream.Data, WriteStamp: metadata.AttributesStamp}
			streams[index].BaseStamp = namespace.FindInlineStream(directory.Streams, stream.Name).GetWriteStamp()
		}
	}
	t.stageOperation(&record.DirectoryOperation{
		Kind: record.DirectoryOperation_KIND_SET_METADATA, DirectoryId: directory.Id, Metadata: metadata, Streams: streams, User: user,
		ChangedStreams: changedNames,
	})
	return nil
}

// listChangedStreams returns the folded names of the streams that differ between before and after.
func listChangedStreams(before, after []*record.InlineStream) (names []string) {
	for _, stream := range slices.Concat(before, after) {
		isEqual := func(other *record.InlineStream) bool { return proto.Equal(stream, other) }
		if !slices.ContainsFunc(before, isEqual) || !slices.ContainsFunc(after, isEqual) {
			names = append(names, namespace.FoldName(stream.Name))
		}
	}
	return names
}

func (t *Transaction) requireDirectory(id uint64) (*record.Directory, error) {
	directory, err := t.GetDirectory(id)
	if err == nil && directory == nil {
		err = fmt.Errorf("look up directory %016x: %w", id, fs.ErrNotExist)
	}
	return directory, err
}

// listDestinationPrerequisites returns the changes that create parentID and that free name.
func (t *Transaction) listDestinationPrerequisites(parentID uint64, name string) []uint64 {
	pending, key := t.replica.pending, namespace.NewKey(parentID, name)
	return []uint64{pending.getMakeID(parentID), pending.lastOperationIDs.get(key), getLastID(pending.queues.get(key))}
}

func (t *Transaction) stageOperation(operation *record.DirectoryOperation, prerequisiteIDs ...uint64) {
	runtime := t.replica.config.Runtime
	operation.OperationId, operation.Time = platform.NewID(runtime), runtime.Now().UnixNano()
	prerequisiteIDs = append(prerequisiteIDs, getLastID(t.replica.pending.operations[operation.DirectoryId]))
	change := &record.Change{Kind: &record.Change_DirectoryOperation{DirectoryOperation: operation}}
	change.FollowsRemoval = operation.Kind == record.DirectoryOperation_KIND_MAKE && slices.ContainsFunc(prerequisiteIDs, t.isDirectoryRemoval)
	t.stageChange(change, prerequisiteIDs...)
}
