package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// An early outcome is the result of another site's put that the feed lacks so far. The view shows the state that the
// index would have if its next batch held those outcomes. journal/one-store-write.md has the alternatives.
//
// Invariants:
//   - A shown outcome is in the journal, so a restart or takeover shows it too.
//   - Its intent is open in the index, so the feed will have it or a later version, and it is shown until then.
//   - Nothing that builds on it leaves the site before then. See WaitForEarlyOutcomes.

// maxEarlyOutcomeCount bounds the work that each feed batch repeats.
const maxEarlyOutcomeCount = 32

var earlyOutcomesKey = []byte("\x00early-outcomes")

// earlyOutcomes is a list of them in the order of their arrival, and its effect. It is immutable. The sequence of an
// outcome is the position that it follows.
type earlyOutcomes struct {
	outcomes []*record.Entry
	namespace.Preview
}

// earlyOutcomeStore is the state of the row earlyOutcomesKey.
type earlyOutcomeStore struct {
	// lock is held from a write of the row until its outcomes are shown. It precedes the replica's other locks.
	lock *platform.Semaphore
	// outcomeCount is that of the row, which has at least the shown ones.
	outcomeCount int
	// hasShown mirrors whether Replica.early has any, and changed is broadcast when that is replaced.
	hasShown atomic.Bool
	changed  *platform.Signal
}

// ShowEarlyOutcomes durably shows those of outcomes that are safe to show. The others appear through the feed.
func (r *Replica) ShowEarlyOutcomes(ctx context.Context, outcomes []*record.Entry) error {
	if err := r.earlyStore.lock.Acquire(ctx); err != nil {
		return err
	}
	defer r.earlyStore.lock.Release()
	r.mu.RLock()
	shownCount := len(r.early.outcomes)
	next, err := r.addEarlyOutcomes(outcomes)
	r.mu.RUnlock()
	if outcomes = next.outcomes[shownCount:]; len(outcomes) == 0 || err != nil {
		return err
	}
	if r.storeEarlyOutcomes(next.outcomes) != nil || r.Sync(ctx) != nil { // The next checkpoint reports a failed journal.
		return nil
	}
	r.lockAll()
	defer r.unlockAll()
	if next, err = r.addEarlyOutcomes(outcomes); err != nil { // Clients and the feed have gone on meanwhile.
		return err
	}
	capture, err := r.captureView(next.ListKeys(), nil)
	if err != nil {
		return err
	}
	r.setEarlyOutcomes(next)
	return r.emitDifferences(capture)
}

// addEarlyOutcomes returns the shown outcomes with those of candidates that may follow them. The caller holds mu.
func (r *Replica) addEarlyOutcomes(candidates []*record.Entry) (earlyOutcomes, error) {
	early, reader := r.early, &fileReader{index: r.config.Index}
	for _, outcome := range candidates {
		isNext, err := r.isNextOutcome(early, outcome)
		if err != nil {
			return early, err
		}
		if !isNext || len(early.outcomes) >= maxEarlyOutcomeCount {
			continue
		}
		// With a pending change, the uploader would have to wait.
		if preview, isComplete := early.WithOutcome(reader, outcome, r.Position()+1); isComplete && !r.hasPendingChange(preview) {
			early = earlyOutcomes{append(slices.Clip(early.outcomes), outcome), preview}
		}
	}
	return early, reader.err
}

// isNextOutcome reports whether the feed would install outcome at once after early, as a new save in a live directory.
func (r *Replica) isNextOutcome(early earlyOutcomes, outcome *record.Entry) (bool, error) {
	if !namespace.IsLive(outcome.GetVersion()) || outcome.Sequence > r.Position() {
		return false, nil
	}
	key, reader := namespace.GetEntryKey(outcome), &fileReader{index: r.config.Index, early: early.Preview}
	intent, old := r.config.Index.GetOpenIntent(key), reader.GetEntry(key)
	isInGroup := intent.GetDeferredOutcome() != nil || len(intent.GetSuccessorNames()) > 0
	isNewSave := outcome.Generation > old.GetGeneration() && outcome.Version.SaveId != old.GetVersion().GetSaveId()
	isUndecided := func(put *record.PutReference) bool {
		return put.ObjectSize > 0 || reader.GetEntry(namespace.NewKey(key.DirectoryID, put.Name)).GetGeneration() <= put.BaseGeneration
	}
	if intent == nil || isInGroup || !isNewSave || slices.ContainsFunc(outcome.Version.Predecessors, isUndecided) || reader.err != nil {
		return false, reader.err
	}
	if old == nil { // A sequencer that was paused can send the outcome of a file whose tombstone has been collected since.
		if collection, err := r.config.Index.GetCollection(); err != nil || outcome.Generation <= collection.GetCollectedGeneration() {
			return false, err
		}
	}
	directory, err := r.getDirectory(key.DirectoryID)
	if err != nil || directory == nil || directory.IsRemoved || r.overlay.revivedIDs[key.DirectoryID] {
		return false, err
	}
	subdirectory, err := r.config.Index.GetSubdirectory(key)
	return subdirectory == nil && r.overlay.byName.get(key) == nil, err
}

// hasPendingChange reports whether a name that preview changes has a change of this site.
func (r *Replica) hasPendingChange(preview namespace.Preview) bool {
	for key := range preview.Entries {
		if r.pending.queues.get(key) != nil || r.pending.superseded.get(key) != nil {
			return true
		}
	}
	return false
}

// awaitsEarlyOutcome reports whether a put of target may build on an early outcome. A file that has been moved to another directory
// can be anywhere by now.
func (r *Replica) awaitsEarlyOutcome(target namespace.Key) bool {
	var changedKeys []namespace.Key
	for key := range r.early.Entries {
		changes := r.pending.listChangesOf(key)
		for _, change := range changes {
			if movedTo := change.GetFile().Version.MovedTo; movedTo != nil && movedTo.DirectoryId != key.DirectoryID {
				return true
			}
		}
		if len(changes) > 0 && key.DirectoryID == target.DirectoryID {
			changedKeys = append(changedKeys, key)
		}
	}
	return len(changedKeys) > 0 && r.pending.mayShareAPut(target, changedKeys)
}

// WaitForEarlyOutcomes returns once awaitsEarlyOutcome is false for target, which is zero for a feed record. The uploader calls
// it before each request, since the apply function has to see a version before its successors, renames and changes of metadata.
func (r *Replica) WaitForEarlyOutcomes(ctx context.Context, target namespace.Key) error {
	if !r.earlyStore.hasShown.Load() {
		return nil
	}
	return r.earlyStore.changed.WaitUntil(ctx, func() bool {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return !r.awaitsEarlyOutcome(target)
	})
}

func (r *Replica) setEarlyOutcomes(early earlyOutcomes) {
	r.early = early
	r.earlyStore.hasShown.Store(len(early.outcomes) > 0)
	r.earlyStore.changed.Broadcast()
}

// refreshEarlyOutcomes drops the outcomes that the index has reached, and puts the others on top of its new state.
func (r *Replica) refreshEarlyOutcomes() error {
	if len(r.early.outcomes) == 0 {
		return nil
	}
	var next earlyOutcomes
	reader := &fileReader{index: r.config.Index}
	for _, outcome := range r.early.outcomes {
		key := namespace.GetEntryKey(outcome)
		// A snapshot can lack the name altogether. An index that is being rebuilt can lack the intent.
		isAwaited := r.config.Index.GetOpenIntent(key) != nil || r.Position() < outcome.Sequence
		if isAwaited && reader.GetEntry(key).GetGeneration() < outcome.Generation {
			next.outcomes = append(next.outcomes, outcome)
			next.Preview, _ = next.WithOutcome(reader, outcome, r.Position()+1)
		}
	}
	r.setEarlyOutcomes(next)
	return reader.err
}

// emitNewlyPreviewed emits the changes of the names that the early outcomes affect now, and did not in previous.
func (r *Replica) emitNewlyPreviewed(previous namespace.Preview) error {
	reader := &fileReader{index: r.config.Index}
	for _, key := range r.early.ListKeys() {
		if previous.Entries[key] == nil && r.pending.queues.get(key) == nil {
			r.emitFileChange(key, namespace.LocateVersion(reader.GetEntry(key)), namespace.LocateVersion(r.early.Entries[key]))
		}
	}
	return reader.err
}

// storeEarlyOutcomes requires earlyStore.lock.
func (r *Replica) storeEarlyOutcomes(outcomes []*record.Entry) error {
	var encoded []byte
	if len(outcomes) > 0 {
		row := &record.Submission{}
		for _, outcome := range outcomes {
			row.Records = append(row.Records, &record.Record{Kind: &record.Record_Outcome{Outcome: outcome}})
		}
		encoded = record.Encode(row)
	}
	return r.Update(namespace.RootID, func(t *Transaction) error { // Any scope but AllDirectories lets the others go on.
		t.PutLocal(earlyOutcomesKey, encoded)
		t.OnCommit(func() { r.earlyStore.outcomeCount = len(outcomes) })
		return nil
	})
}

// pruneEarlyOutcomes removes the outcomes that the index has reached from the row.
func (r *Replica) pruneEarlyOutcomes(ctx context.Context) {
	if r.earlyStore.lock.Acquire(ctx) != nil {
		return
	}
	defer r.earlyStore.lock.Release()
	r.mu.RLock()
	shown := r.early.outcomes
	r.mu.RUnlock()
	if len(shown) < r.earlyStore.outcomeCount {
		_ = r.storeEarlyOutcomes(shown) // The next call repeats it.
	}
}

func (r *Replica) loadEarlyOutcomes() error {
	encoded, err := (&View{replica: r}).GetLocal(earlyOutcomesKey)
	if len(encoded) == 0 || err != nil {
		return err
	}
	row := &record.Submission{}
	if err := record.Decode(encoded, row); err != nil {
		return fmt.Errorf("decode the early outcomes: %w", err)
	}
	for _, stored := range row.Records {
		r.early.outcomes = append(r.early.outcomes, stored.GetOutcome())
	}
	r.earlyStore.outcomeCount = len(row.Records)
	return r.refreshEarlyOutcomes()
}

// hasEarlyOutcomeIn reports whether a directory shows an early outcome.
func (r *Replica) hasEarlyOutcomeIn(directoryID uint64) bool {
	return slices.ContainsFunc(r.early.outcomes, func(outcome *record.Entry) bool { return outcome.DirectoryId == directoryID })
}

// ListEarlySaveIDs returns the save IDs of the early outcomes that a directory shows. Their sequences will exceed Position,
// although clients can already read them.
func (v *View) ListEarlySaveIDs(directoryID uint64) (saveIDs []uint64) {
	for _, outcome := range v.replica.early.outcomes {
		if outcome.DirectoryId == directoryID {
			saveIDs = append(saveIDs, outcome.Version.SaveId)
		}
	}
	return saveIDs
}

// addEarlyTimes returns the stored times of a directory with the changes that its early outcomes will make.
func (r *Replica) addEarlyTimes(directoryID uint64, times namespace.DirectoryTimes) (namespace.DirectoryTimes, error) {
	reader := &fileReader{index: r.config.Index}
	for _, outcome := range r.early.outcomes {
		if key := namespace.GetEntryKey(outcome); key.DirectoryID == directoryID {
			if changeTime := namespace.GetEntryChangeTime(reader.GetEntry(key).GetVersion(), r.early.Entries[key].Version); changeTime != 0 {
				times.AddEntryChange(changeTime)
			}
		}
	}
	return times, reader.err
}

// newFileReader returns a reader of the index with the early outcomes on top.
func (r *Replica) newFileReader() *fileReader {
	return &fileReader{index: r.config.Index, early: r.early.Preview}
}

// getFileLocation is Index.GetFileLocation with the early outcomes on top.
func (r *Replica) getFileLocation(id uint64) (namespace.Key, error) {
	reader := r.newFileReader()
	location := reader.GetFileLocation(id)
	return location, reader.err
}
