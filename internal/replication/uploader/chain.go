package uploader

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// An application that keeps a backup renames x.dwg to x.bak and then replaces x.dwg, which may be
// stored only after x.bak. Waiting for the outcome of x.bak would cost a round trip, so the put of
// x.dwg is chained behind it instead, and the sequencer enforces the order.

const (
	// maxResentPuts bounds the puts in flight that a chain sends again.
	maxResentPuts = 4
	// maxChainedPuts and maxChainedBytes bound the unsent puts that a chain carries.
	maxChainedPuts  = bulkNameCount - 1
	maxChainedBytes = 4 << 20
	// carrierTimeout is how long a put of a backlog waits for a successor to carry it.
	carrierTimeout = 100 * time.Millisecond
	// maxAnnouncedBytes bounds the content whose upload an intent may precede. An intent that stays
	// open for seconds makes other gateways read its entry.
	maxAnnouncedBytes = 8 << 20
)

// planChainedPut returns the step that stores changes behind the puts of their prerequisites, or nil.
func (u *upload) planChainedPut(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) (step, error) {
	last := getLastVersion(changes)
	// A chain sends its first puts again. A backlog needs throughput, not latency, but the successors of a rename
	// would each wait a round trip.
	isUrgent := !last.IsTombstone || u.scheduler.hasSuccessors(u.task.key)
	if u.task.isBacklog() {
		isUrgent = u.scheduler.hasSuccessors(u.task.key) && len(listPendingPrerequisites(r, changes)) > 0
	}
	isUrgent = isUrgent || r.IsPutEmbedded(u.task.key, entry.GetGeneration()) // Its whole group appears only with it.
	isPut := !replica.IsMetadataOnly(changes) && needsPut(changes, entry)
	if saves, visitedCount := u.listUndecidedSaves(r, changes, entry); len(saves) > 0 && nameSet(nil).isBulk(r, saves[0]) {
		// No chain can hold the saves of a bulk. Without the bound, each of many removals would visit all the others.
		if isPut && visitedCount <= maxLaterChangeCount && u.attemptEarly(r, changes, entry) {
			return replan, nil
		}
		return nil, nil
	}
	if !isPut || namespace.IsTemporary(last.Name) || !u.config.Feed.ShouldChain() {
		return nil, nil
	}
	chain, err := u.findChain(r, changes, entry)
	if chain == nil {
		return nil, err
	}
	isShort := len(chain) <= maxSlowResentPuts || len(chain) <= maxResentPuts && !u.config.Feed.IsStoreSlow()
	if mayResend := isUrgent && isShort; !mayResend && !u.flights.canCarry(chain) {
		return nil, nil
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
	awaitsContestedSave := func(change *record.Change) bool {
		return u.findAwaitedContestedSave(r, changes, change, change.Id) != nil
	}
	if slices.ContainsFunc(changes, awaitsContestedSave) { // The put could not name that as its predecessor yet.
		return nil, nil
	}
	var chain []feed.EntryPut
	for _, prerequisite := range slices.Concat(u.listUnstoredPredecessors(r, changes), listPendingPrerequisites(r, changes)) {
		puts := u.flights.getChain(prerequisite.Id)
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

// chaining says what other puts may do with a put.
type chaining int

const (
	chainingNone chaining = iota
	// chainingResent lets them send it again at the front of their chains.
	chainingResent
	// chainingCarried also lets the first of them send it instead of its own task, so that both cost one commit.
	chainingCarried
)

// selectChaining returns the chaining of the put of changes.
func (u *upload) selectChaining(r *replica.Reconciliation, changes []*record.Change, embedsPuts bool) chaining {
	switch {
	case embedsPuts:
		return chainingNone
	case u.config.Feed.ShouldChain() && (!u.task.isRecent && hasSerialSuccessor(r, changes) || passesFileOn(r, changes)):
		return chainingCarried
	}
	return chainingResent
}

// commit stores put, the put of changes, if every put of predecessors wins.
func (u *upload) commit(ctx context.Context, changes []*record.Change, predecessors []feed.EntryPut, mode chaining, put feed.EntryPut) error {
	chain := append(slices.Clip(predecessors), put)
	defer u.scheduler.wakeDependents(changes) // The outcome may be deferred, which does not retire changes.
	if mode != chainingNone {
		own := u.flights.add(changes, chain, mode == chainingCarried)
		defer u.flights.remove(changes, own)
		u.scheduler.wakeDependents(changes)
		if mode == chainingCarried {
			platform.WaitTimeout(ctx, u.config.Runtime, own.carried, carrierTimeout)
		}
		if carrier := u.flights.takeCarrier(own); carrier != nil {
			return carrier.ended.Wait(ctx) // The next plan sees whether the put was made.
		}
	}
	_, err := u.config.Feed.CommitChain(ctx, chain...)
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
