package uploader

import (
	"context"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// planFeedRecord plans a directory operation or a report, which exist only in the feed.
func (u *upload) planFeedRecord(r *replica.Reconciliation) (step, error) {
	change := r.GetChange(u.task.changeID)
	if change == nil || u.countReady(r, []*record.Change{change}) == 0 {
		return nil, nil
	}
	operation := change.GetDirectoryOperation()
	if operation.GetKind() == record.DirectoryOperation_KIND_SET_METADATA && r.WasReplayed(change.Id) {
		operation = proto.CloneOf(operation)
		operation.MayBeRepeated = true
	}
	published := &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: operation}}
	if operation == nil {
		published.Kind = &record.Record_Report{Report: change.GetReport()}
	} else if operation.ParentId != 0 {
		if isPresent, err := u.awaitDirectory(r, operation.ParentId); !isPresent {
			return nil, err
		}
	}
	return func(context.Context) error {
		if err := u.publish(published); err != nil {
			return err
		}
		if operation.GetKind() != record.DirectoryOperation_KIND_MAKE {
			return u.retire([]*record.Change{change})
		}
		return u.config.Replica.Reconcile(func(r *replica.Reconciliation) error { return r.CompleteMake(change) })
	}, nil
}

// newMetadataStep returns the step that publishes the net effect of metadata-only changes. wasAttempted
// says that a put may have stored them.
func (u *upload) newMetadataStep(r *replica.Reconciliation, changes []*record.Change, wasAttempted bool) step {
	last := changes[len(changes)-1]
	change := replica.NewMetadataChange(last.GetFile())
	change.MayBeRepeated = wasAttempted || r.WasReplayed(last.Id)
	return func(context.Context) error {
		if err := u.publish(&record.Record{Kind: &record.Record_MetadataChange{MetadataChange: change}}); err != nil {
			return err
		}
		return u.retire(changes)
	}
}

// publish sends a record once the change behind it is durable here.
func (u *upload) publish(published *record.Record) error {
	if err := u.config.Replica.SyncInBackground(u.runContext); err != nil {
		return err
	}
	return u.config.Feed.Publish(u.runContext, published)
}
