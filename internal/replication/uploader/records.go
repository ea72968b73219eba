package uploader

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// maxRecordsPerStep bounds the directory operations that are published together.
const maxRecordsPerStep = 1024

const (
	// removalTimeout is how long a new directory waits for the removal of an old one at its name, which waits for a large file, before
	// it may merge with that.
	removalTimeout = 3 * time.Second
	// smallRemovalTimeout replaces it if all files are small. It outlasts their commits after an outage, which does not count.
	smallRemovalTimeout = 18 * time.Second
)

// planFeedRecord plans a directory operation or a report, which exist only in the feed.
func (u *upload) planFeedRecord(r *replica.Reconciliation) (step, error) {
	change := r.GetChange(u.task.changeID)
	if change == nil || u.scheduler.isClaimed(change) {
		return nil, nil
	}
	if u.countReady(r, []*record.Change{change}) == 0 {
		if !r.AwaitsOnlyRemoval(change) {
			return nil, u.planWaitingRemoval(r, change)
		}
		if u.holdForRemoval(r, change) {
			return nil, nil
		}
		if canPrecede, err := r.CanPrecedeRemoval(change); !canPrecede || !u.config.Feed.IsCurrent() {
			u.scheduler.wakeAfter(u.task.job, removalTimeout)
			return nil, err
		}
	}
	if u.awaitSwap(r, change) {
		return nil, nil
	}
	if parentID := change.GetDirectoryOperation().GetParentId(); parentID != 0 {
		if isPresent, err := u.awaitDirectory(r, parentID); !isPresent {
			return nil, err
		}
	}
	changes := u.listPipelined(r, change)
	if slices.ContainsFunc(changes, isMove) && !u.config.Feed.IsCurrent() { // A removal during the outage changes its record.
		return u.awaitCurrentFeed, nil
	}
	records := newFeedRecords(r, changes)
	u.scheduler.claim(changes[1:])
	return func(context.Context) error {
		defer u.scheduler.unclaim(changes[1:])
		if err := u.publish(records...); err != nil {
			return err
		}
		return u.completeRecords(changes)
	}, nil
}

// holdForRemoval reports whether change, a make, goes on waiting for the removal at its name, and then makes the task run again.
func (u *upload) holdForRemoval(r *replica.Reconciliation, change *record.Change) bool {
	now := u.config.Runtime.Now()
	age := now.Sub(u.scheduler.recordBlocked(change, now, !u.config.Feed.IsCurrent())).Abs()
	awaitsLargeFile := func(awaited *record.Change) bool {
		return awaited.GetFile() != nil && slices.ContainsFunc(r.GetQueue(replica.GetKey(awaited.GetFile())), isLargeSave)
	}
	listAwaited := func(awaited *record.Change) []*record.Change {
		return listPendingPrerequisites(r, []*record.Change{awaited})
	}
	if age >= smallRemovalTimeout || age >= removalTimeout && canReach(change, awaitsLargeFile, listAwaited) {
		return false
	}
	u.scheduler.wakeAfter(u.task.job, removalTimeout-age%removalTimeout)
	return true
}

func isLargeSave(change *record.Change) bool {
	return getVersion(change).Content.GetSize() > smallFileBytes
}

func isMove(change *record.Change) bool {
	return change.GetDirectoryOperation().GetKind() == record.DirectoryOperation_KIND_MOVE
}

// awaitSwap reports whether change moves a directory aside, and waits to be published with the operation that refills its name.
func (u *upload) awaitSwap(r *replica.Reconciliation, change *record.Change) bool {
	const pollInterval = 20 * time.Millisecond
	age := u.config.Runtime.Now().Sub(time.Unix(0, change.AcceptTime))
	if age < 0 || age >= savestep.FastStepTimeout || !r.IsMoveAside(change) || len(u.scheduler.listDependentRecords(change)) > 0 {
		return false
	}
	u.scheduler.wakeAfter(u.task.job, pollInterval)
	return true
}

// planWaitingRemoval keeps change, if it removes a directory, from waiting long for the history of its files.
func (u *upload) planWaitingRemoval(r *replica.Reconciliation, change *record.Change) error {
	if err := r.RetireVoidRemoval(change); err != nil || !r.IsEmpty() || change.GetDirectoryOperation().GetKind() != record.DirectoryOperation_KIND_REMOVE {
		return cmp.Or(err, r.RestrictSurvivingDirectories())
	}
	now := u.config.Runtime.Now()
	isDue := now.Sub(u.scheduler.recordBlocked(change, now, false)) >= removalTimeout
	if u.scheduler.recordBlocked(change, now, isDue).Equal(now) {
		u.scheduler.wakeAfter(u.task.job, removalTimeout)
	}
	if !isDue {
		return nil
	}
	return r.ReleaseRemoval(change, func(queue []*record.Change) bool {
		return slices.ContainsFunc(queue, isLargeSave) && countFitting(queue) == len(queue)
	})
}

// listPipelined returns first and the directory operations that wait only for it or for each other. The
// feed keeps the order of one gateway's records, so they need not wait for a round trip each.
func (u *upload) listPipelined(r *replica.Reconciliation, first *record.Change) []*record.Change {
	changes := []*record.Change{first}
	for candidateIDs := u.scheduler.listDependentRecords(first); len(candidateIDs) > 0 && len(changes) < maxRecordsPerStep; {
		slices.Sort(candidateIDs) // Prerequisites have lower IDs.
		candidate := r.GetChange(candidateIDs[0])
		candidateIDs = candidateIDs[1:min(len(candidateIDs), maxRecordsPerStep)]
		if candidate != nil && !slices.Contains(changes, candidate) && !u.scheduler.isClaimed(candidate) && canFollow(r, candidate, changes) {
			changes = append(changes, candidate)
			candidateIDs = append(candidateIDs, u.scheduler.listDependentRecords(candidate)...)
		}
	}
	return changes
}

// canFollow reports whether operation waits for nothing but published.
func canFollow(r *replica.Reconciliation, operation *record.Change, published []*record.Change) bool {
	if parentID := operation.GetDirectoryOperation().GetParentId(); parentID != 0 {
		if _, err := r.GetPath(parentID); err != nil { // Its own task recovers the parent.
			return false
		}
	}
	isUnpublished := func(prerequisite *record.Change) bool { return !slices.Contains(published, prerequisite) }
	return !slices.ContainsFunc(listPendingPrerequisites(r, []*record.Change{operation}), isUnpublished)
}

// newFeedRecords returns the records of changes. A make has no effect if another site has made the same
// directory, and then neither have the records after it, which are planned again.
func newFeedRecords(r *replica.Reconciliation, changes []*record.Change) (records []*record.Record) {
	var lastMadeID uint64
	for _, change := range changes {
		operation := proto.CloneOf(change.GetDirectoryOperation())
		if operation == nil {
			records = append(records, &record.Record{Kind: &record.Record_Report{Report: change.GetReport()}})
			continue
		}
		operation.MayBeRepeated = r.WasReplayed(change.Id)
		operation.RequiredDirectoryId = lastMadeID
		operation.PrecedesRemoval = isMove(change) && r.HasPendingRemoval(operation.DirectoryId)
		if operation.Kind == record.DirectoryOperation_KIND_MAKE {
			lastMadeID = operation.DirectoryId
		}
		records = append(records, &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: operation}})
	}
	return records
}

// completeRecords retires the published changes up to the first make that did not create its directory.
func (u *upload) completeRecords(changes []*record.Change) error {
	for _, change := range changes {
		isApplied := true
		err := u.config.Replica.Reconcile(func(r *replica.Reconciliation) (err error) {
			if change.GetDirectoryOperation().GetKind() == record.DirectoryOperation_KIND_MAKE {
				isApplied, err = r.CompleteMake(change)
			} else {
				r.Retire(change)
				err = r.RestrictSurvivingDirectories()
			}
			return err
		})
		if err != nil || !isApplied {
			return err
		}
	}
	return nil
}

// newMetadataStep returns the step that publishes the net effect of those leading metadata-only changes that
// have one file ID. wasAttempted says that a put may have stored them.
func (u *upload) newMetadataStep(r *replica.Reconciliation, changes []*record.Change, wasAttempted bool) step {
	fileID := getVersion(changes[0]).Metadata.GetFileId()
	if count := slices.IndexFunc(changes, func(change *record.Change) bool { return getVersion(change).Metadata.GetFileId() != fileID }); count > 0 {
		changes = changes[:count]
	}
	last := changes[len(changes)-1]
	change := r.NewMetadataChange(last)
	change.MayBeRepeated = change.MayBeRepeated || wasAttempted || r.WasReplayed(last.Id)
	return func(context.Context) error {
		if err := u.publish(&record.Record{Kind: &record.Record_MetadataChange{MetadataChange: change}}); err != nil {
			return err
		}
		return u.reconcile(func(r *replica.Reconciliation) error {
			r.RetirePublished(changes...)
			return nil
		})
	}
}

// publish sends records once the changes behind them are durable here.
func (u *upload) publish(records ...*record.Record) error {
	if err := u.config.Replica.SyncInBackground(u.runContext); err != nil {
		return err
	}
	if err := u.config.Feed.WaitWhileHeld(u.runContext, nil); err != nil {
		return err
	}
	return u.config.Feed.Publish(u.runContext, records...)
}
