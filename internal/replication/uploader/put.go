package uploader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// entryBuilder assembles one entry object.
type entryBuilder struct {
	*upload
	header  *record.EntryHeader
	payload []byte
	// deltaBase is the stored content that new content probably shares chunks with.
	deltaBase *record.Content
	// contents parallels header.Manifests.
	contents []*record.Content
	// copied are the contents that the sequencer adds to the object.
	copied []*record.Content
	// With allowsPendingPacks, the object is complete while pendingPacks are still being stored.
	allowsPendingPacks bool
	pendingPacks       *cache.PendingPacks
}

// newPutStep returns the step that stores changes as the successor of entry, which may be nil.
// Its put is made only if the puts of chain win.
func (u *upload) newPutStep(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry, chain ...feed.EntryPut) (step, error) {
	key := u.task.key
	intent, last := newIntent(changes, entry), changes[len(changes)-1]
	header, err := u.newHeader(r, intent.Name, entry)
	if err != nil {
		return nil, err
	}
	header.Tombstones = listTombstones(r.View, changes)
	head, err := u.newHead(r, changes, entry)
	if err != nil {
		return nil, err
	}
	embedded, err := u.planEmbeddedPuts(r, changes)
	if err != nil || len(embedded) > 0 && len(chain) > 0 { // It would embed the puts of chain too.
		return nil, err
	}
	if !hasAttempt(last) && u.areContentsReady(changes) { // The successors of changes can start at once.
		r.Modify(last).GetFile().Attempt = intent
	}
	endsInOutage := storesRenameSource(r, changes, chain)
	mode := u.selectChaining(r, changes, len(embedded) > 0)
	return func(ctx context.Context) error {
		u.announce(intent, changes)
		builder := &entryBuilder{upload: u, header: header}
		object, err := builder.encodeObject(func() error { return builder.build(ctx, head, changes, entry) })
		if err == nil {
			object, err = embedPuts(ctx, object, embedded)
		}
		if err != nil {
			return err
		}
		if isCurrent, err := u.recordAttempt(last.Id, intent); !isCurrent || err != nil {
			return err
		}
		u.lastVerifiedID = 0
		u.putCount.Add(1)
		put := feed.EntryPut{Intent: intent, Key: key.ObjectKey(), Object: object, CopiedContents: builder.copied, IsBackground: u.task.isBacklog()}
		if packs := builder.pendingPacks; packs != nil {
			put.PendingPackIDs, put.WaitForPacks = packs.IDs, packs.Wait
		}
		commitContext, cancel := u.newCommitContext(endsInOutage)
		defer cancel()
		return u.commit(commitContext, changes, chain, mode, put)
	}, nil
}

// newHeader returns the header, still without versions, of the object that follows entry.
func (u *upload) newHeader(r *replica.Reconciliation, name string, entry *record.Entry) (*record.EntryHeader, error) {
	directoryID := u.task.key.DirectoryID
	directoryPath, err := r.GetPath(directoryID)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	header := &record.EntryHeader{
		DirectoryId: directoryID, Generation: entry.GetGeneration() + 1, Nonce: u.config.Runtime.Uint64(),
		ParentSaveId: entry.GetVersion().GetSaveId(), Path: path.Join(directoryPath, name),
	}
	if entry.GetGeneration() == 0 { // Above any generation that a collected tombstone of the key had.
		header.Generation = u.config.Replica.Position() + 1
	}
	return header, nil
}

// newHead returns the last version of changes with what the apply function needs to order and merge it.
func (u *upload) newHead(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) (head *record.Version, err error) {
	head = proto.CloneOf(r.ResolveNames(getLastVersion(changes)))
	markRenames(head, changes, entry)
	if u.config.Replica.FormatVersion() >= namespace.FormatVersion3 {
		keepConflictOf(head, changes, entry)
	}
	head.Predecessors, err = u.listPredecessors(r, changes)
	return head, err
}

// keepConflictOf leaves head, which changes end with, a conflict copy if they have only written the named streams of one that was
// not stored yet. The pending changes lack the mark, so that they are never retired as a duplicate of another site's copy.
func keepConflictOf(head *record.Version, changes []*record.Change, entry *record.Entry) {
	copied := entry.GetVersion()
	if changes[0].GetFile().IsConflictCopy {
		copied = getVersion(changes[0])
	}
	changesData := func(change *record.Change) bool {
		return isTombstone(change) || namespace.GetDataID(getVersion(change)) != namespace.GetDataID(copied)
	}
	isStreamWrite := head.DataId != 0 && head.ConflictOf == "" && len(head.Streams) > 0 && !head.IsConfirmation
	if isStreamWrite && namespace.IsLive(copied) && !slices.ContainsFunc(changes, changesData) {
		head.ConflictOf = copied.ConflictOf
	}
}

// markRenames lets the apply function pass revocations from the name of head, which changes end with, to the renamed file.
func markRenames(head *record.Version, changes []*record.Change, entry *record.Entry) {
	stored := entry.GetVersion()
	if index := slices.IndexFunc(changes, isTombstone); index >= 0 && namespace.IsLive(stored) {
		head.RenamesParent = savestep.IsPlainRename(changes[index]) && merge.IsSameDocument(stored.Metadata, getVersion(changes[index]).Replaced.GetMetadata())
	}
	if revoked := namespace.GetLastLive(head).GetMetadata(); stored.GetIsRenamed() && changes[0].GetFile().BaseWasLive {
		head.RacesRename = merge.HasPendingRevocation(revoked) && merge.IsSameDocument(stored.Replaced.GetMetadata(), revoked)
	}
}

// recordAttempt journals the put that ends with changeID, unless the head has changed since intent.
func (u *upload) recordAttempt(changeID uint64, intent *record.Intent) (isCurrent bool, err error) {
	err = u.reconcile(func(r *replica.Reconciliation) error {
		entry, err := r.GetEntry(u.task.key)
		change := r.GetChange(changeID)
		isCurrent = err == nil && entry.GetGeneration() == intent.BaseGeneration && !change.GetFile().IsSuperseded
		if !isCurrent || hasAttempt(change) {
			return err
		}
		// A delete since the plan may have made the view show the remote change.
		queue := r.GetQueue(u.task.key)
		revivesDirectory := replica.IsBehindRemoval(queue) && !isTombstone(change)
		if isCurrent = !replica.IsOverridden(queue, entry) && !revivesDirectory; isCurrent {
			r.Modify(change).GetFile().Attempt = intent
		}
		return err
	})
	if !isCurrent || err != nil {
		return false, err
	}
	return true, u.config.Replica.SyncInBackground(u.runContext)
}

func (b *entryBuilder) encodeObject(build func() error) ([]byte, error) {
	buffer := b.payloads.Get().(*[]byte)
	defer b.payloads.Put(buffer)
	b.payload = (*buffer)[:0]
	if err := build(); err != nil {
		return nil, err
	}
	object := record.EncodeEntryObject(b.header, b.payload)
	*buffer, b.payload = b.payload, nil
	return object, nil
}

// build makes head, the last version of changes, the successor of entry.
func (b *entryBuilder) build(ctx context.Context, head *record.Version, changes []*record.Change, entry *record.Entry) error {
	stored := namespace.LocateVersion(entry)
	if namespace.IsLive(stored) {
		stored = applyPendingMetadata(stored, changes)
	}
	history := listHistory(changes, head)
	b.allowsPendingPacks = len(history) == 0 && !b.task.isBacklog() // Other versions would reuse only stored chunks of the head.
	if err := b.addVersions(ctx, head, history, stored); err != nil {
		return err
	}
	head = b.header.Head
	markHandoffs(stored, append(slices.Clip(b.header.History), head), changes)
	if changes[0].GetFile().IsConflictCopy {
		namespace.OrderCopyAfter(append(slices.Clip(b.header.History), head), stored, b.config.Replica.FormatVersion())
	} else { // A queue wins a conflict by its last save, which may come in a later put.
		namespace.OrderSaveAfter(head, stored, b.config.Replica.FormatVersion())
	}
	switch history := b.header.History; {
	case !head.IsTombstone:
		head.UneditedDataIds = replica.ListUneditedDataIDs(changes[len(changes)-1].GetFile(), head.Content.Hash)
	case len(history) > 0:
		head.Replaced = history[len(history)-1]
	default:
		head.Replaced = namespace.GetLastLive(stored)
	}
	return nil
}

// addVersions fills in the versions of the object that follows the head stored.
func (b *entryBuilder) addVersions(ctx context.Context, head *record.Version, history []*record.Version, stored *record.Version) (err error) {
	if namespace.IsLive(stored) {
		b.header.Parent = stored
	}
	b.deltaBase = namespace.GetLastLive(stored).GetContent()
	if b.header.Head, err = b.addVersion(ctx, head); err != nil {
		return err
	}
	for _, version := range history {
		if version, err = b.addVersion(ctx, version); err != nil {
			return err
		}
		b.header.History = append(b.header.History, version)
	}
	return nil
}

// applyPendingMetadata returns version with the last metadata that changes give it. History serves a
// version under that ACL.
func applyPendingMetadata(version *record.Version, changes []*record.Change) *record.Version {
	for _, change := range slices.Backward(changes) {
		if file := change.GetFile(); file.IsMetadataOnly && file.Version.SaveId == version.SaveId {
			metadata, _ := merge.Metadata(file.Version.Metadata, version.Metadata, false)
			return namespace.WithMetadata(version, metadata)
		}
	}
	return version
}

// addVersion adds the content of version to the object and returns the version's stored form.
func (b *entryBuilder) addVersion(ctx context.Context, version *record.Version) (*record.Version, error) {
	stored, content := proto.CloneOf(version), version.Content
	if version.IsTombstone {
		return stored, nil
	}
	index := slices.IndexFunc(b.contents, func(other *record.Content) bool {
		return content.LocalId != 0 && content.LocalId == other.LocalId || len(content.Hash) > 0 && bytes.Equal(content.Hash, other.Hash)
	})
	if index < 0 && b.shouldCopy(content) {
		if !slices.ContainsFunc(b.copied, func(other *record.Content) bool { return bytes.Equal(content.Hash, other.Hash) }) {
			b.copied = append(b.copied, content)
		}
		stored.Content = &record.Content{Size: content.Size, Hash: content.Hash}
		return stored, nil
	}
	if index < 0 {
		manifest, payload, err := b.prepareVersion(ctx, version)
		if err != nil {
			return nil, err
		}
		index, b.payload = len(b.contents), payload
		b.contents, b.header.Manifests = append(b.contents, content), append(b.header.Manifests, manifest)
	}
	b.recordManifest(content, b.header.Manifests[index])
	stored.Content = &record.Content{Size: content.Size, Hash: b.header.Manifests[index].Hash}
	return stored, nil
}

func (b *entryBuilder) prepareVersion(ctx context.Context, version *record.Version) (manifest *record.Manifest, payload []byte, err error) {
	if !b.allowsPendingPacks {
		return b.prepareSave(ctx, version, b.deltaBase, b.payload)
	}
	manifest, payload, b.pendingPacks, err = b.config.Cache.PrepareUntilSent(ctx, version.Content, b.deltaBase, b.payload)
	return manifest, payload, b.checkPrepared(ctx, version, err)
}

// prepareSave is prepare for the content of a pending save.
func (u *upload) prepareSave(ctx context.Context, version *record.Version, deltaBase *record.Content, payload []byte) (*record.Manifest, []byte, error) {
	manifest, payload, err := u.prepare(ctx, version.Content, deltaBase, payload)
	return manifest, payload, u.checkPrepared(ctx, version, err)
}

// checkPrepared wraps the error, if any, of preparing version, which it reports if the content is damaged.
func (u *upload) checkPrepared(ctx context.Context, version *record.Version, err error) error {
	if err == nil || u.isEmbedded {
		return err
	}
	u.failedSaveID = version.SaveId
	return fmt.Errorf("prepare content of %q: %w", version.Name, errors.Join(err, u.handleDamage(ctx, version, err)))
}

func (u *upload) prepare(ctx context.Context, content, deltaBase *record.Content, payload []byte) (*record.Manifest, []byte, error) {
	manifest, payload, err := u.config.Cache.Prepare(ctx, content, deltaBase, payload)
	if err == nil {
		u.recordManifest(content, manifest)
	}
	return manifest, payload, err
}

func (u *upload) recordManifest(content *record.Content, manifest *record.Manifest) {
	if u.manifests == nil {
		u.manifests = map[uint64]*record.Manifest{}
	}
	u.manifests[content.LocalId] = manifest
}

// newFinishStep returns the step that retires changes, whose last save is the head of entry.
func (u *upload) newFinishStep(changes []*record.Change, entry *record.Entry) step {
	return func(context.Context) error {
		if err := u.promote(getLastVersion(changes).Content, namespace.LocateVersion(entry).Content); err != nil {
			if isOutage := errors.Is(err, cache.ErrUnavailable) && !cache.IsStoredDamage(err) && !objectstore.IsClassified(err); isOutage {
				return err // The journal keeps the file readable until the store answers.
			}
			u.config.Logger.Warn("stored content was not kept in the cache", "name", entry.Version.Name, "error", err)
		}
		if entry.Version.ConflictOf == "" {
			return u.retire(changes)
		}
		var storedHistory []*record.Version
		if len(changes) > 1 {
			stored, err := history.ReadEntry(u.runContext, u.config.Store, u.task.key.ObjectKey(), entry.VersionId)
			if err == nil {
				storedHistory = stored.Header.History
			} else if !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, record.ErrCorrupt) {
				return err
			}
		}
		return u.reconcile(func(r *replica.Reconciliation) error {
			retireStored(r, changes, storedHistory) // After a crash in between, nothing would look for duplicates.
			return r.RemoveDuplicateCopies(entry.DirectoryId, entry.Version)
		})
	}
}

// promote keeps the bytes of local content in the cache under their stored identity.
func (u *upload) promote(local, stored *record.Content) error {
	if local.GetLocalId() == 0 || stored == nil {
		return nil
	}
	if u.manifests[local.LocalId] == nil { // An earlier process did the put.
		manifest, err := u.config.Cache.PrepareStored(u.runContext, local, stored)
		if err != nil {
			return err
		}
		u.recordManifest(local, manifest)
	}
	manifest := u.manifests[local.LocalId]
	clear(u.manifests)
	err := u.config.Cache.Promote(local, manifest, stored.Location)
	if !u.task.isBacklog() {
		u.config.Cache.PrefetchManifest(stored)
	}
	return err
}

func (u *upload) retire(changes []*record.Change) error {
	return u.reconcile(func(r *replica.Reconciliation) error {
		r.Retire(changes...)
		return nil
	})
}
