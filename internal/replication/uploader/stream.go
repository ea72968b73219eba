package uploader

import (
	"context"
	"math"

	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// StreamBacklog enables streaming, and fills the link with the packs of one pending save until Run has
// started. Packs need neither a current index nor the check of the bucket's conditions, which take seven
// round trips or more. The caller has checked that the store is the volume's.
func (u *Uploader) StreamBacklog(ctx context.Context) error {
	u.config.Cache.EnableStreaming()
	var stop func()
	err := u.config.Replica.Read(func(view *replica.View) error {
		file := u.findLargestUnsentSave(view)
		if file == nil {
			return nil
		}
		stored, err := view.GetLastStoredContent(replica.GetKey(file))
		if err == nil {
			stop = u.config.Cache.StreamContent(file.Version.Content, func() ([]*record.Content, bool) { return []*record.Content{stored}, true })
		}
		return err
	})
	if err != nil { // Run meets the same error.
		u.config.Logger.Debug("the backlog is not streamed", "error", err)
	}
	if stop == nil {
		return nil
	}
	defer stop()
	return u.started.Wait(ctx)
}

// findLargestUnsentSave considers the last pending change of each name that is not transient.
func (u *Uploader) findLargestUnsentSave(view *replica.View) (largest *record.FileChange) {
	var largestBytes int64
	for _, change := range view.ListPending(math.MaxInt) {
		file := change.GetFile()
		if file.GetVersion().GetContent().GetSize() <= largestBytes || isTransient(file.Version.Name) {
			continue
		}
		queue, unsentBytes := view.GetQueue(replica.GetKey(file)), u.config.Cache.GetUnsentBytes(file.Version.Content)
		if unsentBytes > largestBytes && len(queue) > 0 && queue[len(queue)-1].Id == change.Id {
			largest, largestBytes = file, unsentBytes
		}
	}
	return largest
}
