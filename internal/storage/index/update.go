package index

import (
	"errors"
	"fmt"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// EntryEffect is the net change of one name. Old and New are nil where the name has no entry.
type EntryEffect struct {
	Key      namespace.Key
	Old, New *record.Entry
	// OldVersion and NewVersion are namespace.LocateVersion of those.
	OldVersion, NewVersion *record.Version
}

// DirectoryEffect is the net change of one directory. Old is nil if it did not exist.
type DirectoryEffect struct{ Old, New *record.Directory }

// Update is a durable state that readers do not see yet.
type Update struct {
	// IsSnapshot means that anything may have changed. Entries and Directories are then empty.
	IsSnapshot  bool
	Entries     []EntryEffect
	Directories []DirectoryEffect

	index           *Index
	checkpoint      *record.Checkpoint
	changedNames    []namespace.Key
	changedFileRows []fileRowKey
	// cachedNames holds the new rows of those changedNames that were in the cache.
	cachedNames map[namespace.Key]nameRows
	timeChanges map[uint64][]directoryTimeChange
	// intents holds the changed rows, or after a snapshot all of them.
	intents intentRows
	// isLarge means that the rows were read in parallel, and parentReadCount counts those of parents.
	isLarge         bool
	parentReadCount int
}

// Prepare applies the batches that follow Position and syncs. lastHash is the hash of the last one.
func (x *Index) Prepare(batches []*record.Batch, lastHash []byte) (*Update, error) {
	if x.prepareErr != nil {
		return nil, x.prepareErr
	}
	published := x.published.Load()
	current := published.checkpoint
	if len(batches) == 0 {
		return &Update{index: x, checkpoint: current}, nil
	}
	checkpoint := &record.Checkpoint{BatchHash: lastHash, RecordCount: current.RecordCount}
	for offset, batch := range batches {
		if expected := current.Position + 1 + uint64(offset); batch.Sequence != expected {
			return nil, fmt.Errorf("feed batch has sequence %d, expected %d", batch.Sequence, expected)
		}
	}
	waitForStandby := x.config.Replicate(batches[len(batches)-1].Sequence, batches, lastHash)
	transaction := newTransaction(x.config, published)
	// After an error, the descriptor caches may hold IDs that were not stored.
	if x.prepareErr = transaction.applyBatches(batches); x.prepareErr != nil {
		return nil, x.prepareErr
	}
	checkpoint.RowFormat = transaction.formatVersion
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			checkpoint.RecordCount += uint64(len(submission.GetRecords()))
		}
	}
	if x.prepareErr = runInGroups(x.config.Runtime, transaction.writes, transaction.encodeWrites); x.prepareErr != nil {
		return nil, x.prepareErr
	}
	var writes kv.Batch
	if x.prepareErr = transaction.writeDirectoryTimes(&writes); x.prepareErr != nil {
		return nil, x.prepareErr
	}
	for _, effect := range transaction.changedDirectories {
		x.logMove(&writes, transaction.sequence, effect.Old, effect.New)
	}
	update, description := &Update{index: x, checkpoint: checkpoint}, platform.NewGroup(x.config.Runtime)
	if transaction.isLarge { // The remaining steps are sequential, and wait for the disk.
		description.Go(func() error { transaction.describeUpdate(update); return nil })
	} else {
		transaction.describeUpdate(update)
	}
	checkpoint.Position, checkpoint.Digest = transaction.sequence, transaction.finish(&writes, current)
	if err := errors.Join(x.commit(&writes, checkpoint, published.slot), description.Wait()); err != nil {
		return nil, err
	}
	update.rereadCachedNames(published)
	if x.prepareErr = waitForStandby(); x.prepareErr != nil {
		return nil, x.prepareErr
	}
	return update, nil
}

// describeUpdate lists the effects of the encoded transaction, so that Publish has little to do.
func (t *transaction) describeUpdate(update *Update) {
	update.Entries, update.Directories = copyValues(t.changedEntries), copyValues(t.changedDirectories)
	for index := range update.Entries {
		effect := &update.Entries[index]
		effect.OldVersion, effect.NewVersion = namespace.LocateVersion(effect.Old), namespace.LocateVersion(effect.New)
	}
	update.changedNames, update.intents = t.listChangedNames(), t.listChangedIntents()
	update.timeChanges, update.changedFileRows = t.timeChanges, t.listChangedFileRows()
	update.isLarge, update.parentReadCount = t.isLarge, t.parentReadCount
}

func (t *transaction) applyBatches(batches []*record.Batch) error {
	waitForPrefetch := t.startPrefetch(listMentions(batches))
	for index := 0; index < len(batches) && t.err == nil; index++ {
		t.sequence = batches[index].Sequence
		t.beginBatchTimes(batches[index])
		t.keepError(namespace.Apply(t, batches[index]))
	}
	waitForPrefetch()
	return t.err
}

func copyValues[T any](pointers []*T) []T {
	values := make([]T, len(pointers))
	for index, pointer := range pointers {
		values[index] = *pointer
	}
	return values
}

// rereadCachedNames keeps the names in use cached, because the caller of Publish looks them up under its lock.
func (u *Update) rereadCachedNames(published *view) {
	stored := rowReader{published.slot, u.index.config.KV.Get, published.descriptors}
	u.cachedNames = map[namespace.Key]nameRows{}
	for _, key := range u.changedNames {
		_, isRead := u.cachedNames[key]
		if _, isCached := published.names.Get(key); isCached && !isRead {
			if name, err := stored.getName(key); err == nil { // The next reader meets the error again.
				u.cachedNames[key] = name
			}
		}
	}
}

// Publish makes the update visible. It waits for no read.
func (u *Update) Publish() {
	x := u.index
	previous := x.published.Load()
	if previous.snapshot == nil {
		return // The index is closed.
	}
	defer x.releaseView(previous)
	if u.IsSnapshot {
		previous = newEmptyView(previous.getOther())
	}
	next := previous.derive(x.config.KV.NewSnapshot(), u.checkpoint)
	x.mu.Lock()
	defer x.mu.Unlock()
	next.applyIntents(u.intents)
	// A cache hit takes no lock. So old rows go before the position advances, and new ones come after it.
	u.invalidateCaches(next)
	x.published.Store(next)
	for key, name := range u.cachedNames {
		next.names.fill(next, key.DirectoryID, key, name, name.sizeBytes)
	}
	x.updateLiveDirectories(u)
}

func (u *Update) invalidateCaches(next *view) {
	for _, effect := range u.Directories {
		for _, directory := range [...]*record.Directory{effect.Old, effect.New} {
			if directory != nil {
				next.directories.invalidate(next, directory.Id, directory.Id)
				next.pages.recordChange(next, directory.ParentId)
			}
		}
	}
	for _, key := range u.changedFileRows {
		next.fileRows.invalidate(next, key.id, key)
	}
	for id := range u.timeChanges {
		next.directoryTimes.invalidate(next, id, id)
	}
	for _, key := range u.changedNames {
		next.names.invalidate(next, key.DirectoryID, key)
		next.pages.recordChange(next, key.DirectoryID)
	}
}
