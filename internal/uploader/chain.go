package uploader

import (
	"context"
	"slices"
	"sync"

	"sitefs/internal/feed"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// An application that keeps a backup renames x.dwg to x.bak and then replaces x.dwg, which may be
// stored only after x.bak. Waiting for the outcome of x.bak would cost a round trip, so the put of
// x.dwg is chained behind it instead, and the sequencer enforces the order.

const (
	maxChainedPuts = 4
	// maxAnnouncedBytes bounds the content whose upload an intent may precede. An intent that stays
	// open for seconds makes other gateways read its entry.
	maxAnnouncedBytes = 8 << 20
)

// flights holds the chain in flight that stores each change.
type flights struct {
	mu     sync.Mutex
	chains map[uint64][]feed.EntryPut
}

// set records the chain that stores changes. A nil chain removes it.
func (f *flights) set(changes []*record.Change, chain []feed.EntryPut) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, change := range changes {
		if chain == nil {
			delete(f.chains, change.Id)
		} else {
			f.chains[change.Id] = chain
		}
	}
}

func (f *flights) get(changeID uint64) []feed.EntryPut {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.chains[changeID]
}

// planChainedPut returns the step that stores changes behind the puts of their prerequisites, or nil.
func (u *upload) planChainedPut(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) (step, error) {
	last := getLastVersion(changes)
	// A chain sends its first puts again. A backlog needs throughput, not latency, but the successors of a rename
	// would each wait a round trip.
	isUrgent := !last.IsTombstone || u.scheduler.hasSuccessors(u.task.key)
	if u.task.isBacklog() {
		isUrgent = u.scheduler.hasSuccessors(u.task.key) && len(listPendingPrerequisites(r, changes)) > 0
	}
	isPut := !replica.IsMetadataOnly(changes) && needsPut(changes, entry)
	if !isUrgent || !isPut || namespace.IsTemporary(last.Name) || !u.config.Feed.ShouldChain() || mayHideRevocation(r, changes) {
		return nil, nil
	}
	chain, err := u.findChain(r, changes, entry)
	if chain == nil {
		return nil, err
	}
	return u.newPutStep(r, changes, entry, chain...)
}

// findChain returns puts in flight that, if they all win, store all that changes have to wait for, or nil.
func (u *upload) findChain(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) ([]feed.EntryPut, error) {
	if last := getLastVersion(changes); changes[0].GetFile().IsConflictCopy && last.ConflictOf != "" { // A duplicate is retired once it is ready.
		if competing, err := r.FindCompetingCopies(u.task.key, last); err != nil || competing.IsRedundant {
			return nil, err
		}
	}
	var chain []feed.EntryPut
	for _, prerequisite := range slices.Concat(u.listUnstoredPredecessors(r, changes), listPendingPrerequisites(r, changes)) {
		puts := u.flights.get(prerequisite.Id)
		if len(puts) == 0 {
			return nil, nil
		}
		for _, put := range puts {
			if !slices.ContainsFunc(chain, func(other feed.EntryPut) bool { return other.Intent == put.Intent }) {
				chain = append(chain, put)
			}
		}
	}
	if len(chain) > maxChainedPuts {
		return nil, nil
	}
	for _, put := range chain {
		// A decided put is retired or replanned at once, which wakes this name again.
		key := namespace.NewKey(put.Intent.DirectoryId, put.Intent.Name)
		if entry, err := r.GetEntry(key); err != nil || entry.GetGeneration() > put.Intent.BaseGeneration || r.GetDeferredOutcome(key) != nil || key == u.task.key {
			return nil, err
		}
	}
	return chain, nil
}

// commit stores put, the put of changes, if every put of predecessors wins. With isChainable, other
// puts may be chained behind it.
func (u *upload) commit(ctx context.Context, changes []*record.Change, predecessors []feed.EntryPut, isChainable bool, put feed.EntryPut) error {
	chain := append(slices.Clip(predecessors), put)
	if isChainable {
		u.flights.set(changes, chain)
		defer u.flights.set(changes, nil)
		u.scheduler.wakeDependents(changes)
	}
	_, err := u.config.Feed.CommitChain(ctx, chain...)
	u.scheduler.wakeDependents(changes) // The outcome may be deferred, which does not retire changes.
	return err
}

// shouldCopy reports whether the sequencer should take content from the entry object that holds it.
func (u *upload) shouldCopy(content *record.Content) bool {
	isInEntryObject := content.LocalId == 0 && content.Location != nil && !content.Location.IsAdopted
	return isInEntryObject && content.Size >= u.config.MinCopiedBytes && !u.hasCopyFailed && !u.isEmbedded && u.config.Feed.ShouldCopy()
}

// announce lets the intent become durable while the entry object is prepared and sent.
func (u *upload) announce(intent *record.Intent, changes []*record.Change) {
	var sizeBytes int64
	for _, change := range changes {
		sizeBytes += getVersion(change).Content.GetSize()
	}
	if sizeBytes <= maxAnnouncedBytes && !u.task.isBacklog() {
		u.config.Feed.AnnounceIntent(intent)
	}
}
