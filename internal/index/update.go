package index

import (
	"errors"
	"fmt"

	"sitefs/internal/kv"
	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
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

	index        *Index
	checkpoint   *record.Checkpoint
	changedNames []namespace.Key
	timeChanges  map[uint64][]directoryTimeChange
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
	current := x.view.checkpoint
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
	transaction := newTransaction(x.config, x.view)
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
	update, description := &Update{index: x, checkpoint: checkpoint}, platform.NewGroup(x.config.Runtime)
	if transaction.isLarge { // The remaining steps are sequential, and wait for the disk.
		description.Go(func() error { transaction.describeUpdate(update); return nil })
	} else {
		transaction.describeUpdate(update)
	}
	checkpoint.Position, checkpoint.Digest = transaction.sequence, transaction.finish(&writes, current)
	if err := errors.Join(x.commit(&writes, checkpoint, x.view.slot), description.Wait()); err != nil {
		return nil, err
	}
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
	update.timeChanges = t.timeChanges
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

// Publish makes the update visible. It waits only for the reads in progress, and not for table scans.
func (u *Update) Publish() {
	x := u.index
	snapshot := newSharedSnapshot(x.config.KV.NewSnapshot())
	x.mu.Lock()
	previous := x.view.snapshot
	if u.IsSnapshot {
		x.view = newView(x.view.getOther())
		x.view.intents = u.intents
	} else {
		x.view.intents.applyChanges(u.intents)
	}
	x.view.snapshot, x.view.checkpoint = snapshot, u.checkpoint
	for _, effect := range u.Directories {
		if old := effect.Old; old != nil {
			x.view.directories.Remove(old.Id)
		}
	}
	for id := range u.timeChanges {
		x.view.directoryTimes.Remove(id)
	}
	for _, key := range u.changedNames {
		x.view.names.Remove(key)
	}
	x.updateLiveDirectories(u)
	x.mu.Unlock()
	if err := previous.Close(); err != nil {
		x.config.Logger.Error("cannot release the previous index state", "error", err)
	}
}
