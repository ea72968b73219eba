package staleness

import (
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/storage/record"
)

// An overwrite, a save by temporary file and a delete remove the named streams of a file without opening them.
//
// Invariant: if the last save of the file was another user's write of named streams, a save that drops a stream which its
// device has not read gets a copy or a notice. So does a delete from a device that had an earlier version.

// endsWithColleagueStreamWrite reports whether a user other than that of client has saved version, which may be nil, without changing its data.
func endsWithColleagueStreamWrite(version *record.Version, client localstate.Client) bool {
	return namespace.IsLive(version) && version.DataId != 0 && len(version.Streams) > 0 && version.User != client.User && !namespace.IsDisposable(version.Name, version)
}

// findUnreadStreams examines the user's streams of replaced that isKept rejects. hasEarlier means that client had other bytes of an unread one.
func (t *Transaction) findUnreadStreams(client localstate.Client, replaced *record.Version, isKept func(*record.Stream) bool) (hasUnread, hasEarlier bool, err error) {
	for _, stream := range replaced.Streams {
		use := localstate.StreamUse{Client: client, OwnerID: merge.GetDocumentID(replaced.Metadata), Name: stream.Name}
		if stream.Size == 0 || use.IsMetadata() || isKept(stream) {
			continue
		}
		loaded, err := localstate.Get[record.StreamLoadRecord](t.View, use.MakeKey())
		if err != nil {
			return false, false, err
		}
		if loaded == nil || loaded.ContentId != stream.WriteId {
			hasUnread, hasEarlier = true, hasEarlier || loaded != nil
		}
	}
	return hasUnread, hasEarlier, nil
}

// reportDroppedStreams precedes the write of save.
func (t *Transaction) reportDroppedStreams(save Save) error {
	replaced := save.Shown.Version
	if replaced.GetIsRenamed() && replaced.User == save.Client.User && t.isInTemporaryLocation(replaced.MovedTo) { // The save deletes it there.
		replaced = replaced.Replaced
	}
	if !endsWithColleagueStreamWrite(replaced, save.Client) || t.HasStagedCopyOrNotice(replaced) {
		return nil
	}
	hasUnread, _, err := t.findUnreadStreams(save.Client, replaced, func(stream *record.Stream) bool {
		saved, _ := namespace.LocateStream(save.Incoming, stream.Name)
		isJudged := func(write *record.StreamWrite) bool { return namespace.IsSameName(write.Name, stream.Name) }
		return saved != nil && (saved.WriteId == stream.WriteId || slices.ContainsFunc(save.Draft.GetStreamWrites(), isJudged))
	})
	if hasUnread {
		t.AddStreamNotice(save.Client.User, t.ResolveDirectoryID(save.Key.DirectoryID), replaced)
	}
	return err
}

func (t *Transaction) isInTemporaryLocation(name *record.FileName) bool {
	return name != nil && savestep.IsTemporaryLocation(t, namespace.NewKey(t.ResolveDirectoryID(name.DirectoryId), name.Name))
}

// reportDeletedStreams precedes the delete of deleted, the version at key.
func (t *Transaction) reportDeletedStreams(client localstate.Client, key namespace.Key, deleted *record.Version) error {
	if !endsWithColleagueStreamWrite(deleted, client) || t.HasStagedCopyOrNotice(deleted) {
		return nil
	}
	hasUnread, hasEarlier, err := t.findUnreadStreams(client, deleted, func(*record.Stream) bool { return false })
	if !hasUnread {
		return err
	}
	own, err := t.Tracker.config.State.GetLoadRecord(t.View, key, client)
	if hasEarlier || own != nil && own.SaveId != deleted.SaveId {
		t.AddStreamNotice(client.User, key.DirectoryID, deleted)
	}
	return err
}
