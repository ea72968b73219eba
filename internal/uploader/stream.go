package uploader

import (
	"cmp"
	"context"
	"math"
	"slices"

	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// StreamBacklog enables streaming, and fills the link with the packs of the largest pending save until
// Run has started. Packs need neither a current index nor the check of the bucket's conditions, which
// take seven round trips or more. The caller has checked that the store is the volume's.
func (u *Uploader) StreamBacklog(ctx context.Context) error {
	u.config.Cache.EnableStreaming()
	var stop func()
	err := u.config.Replica.Read(func(view *replica.View) error {
		for _, change := range listLocalHeads(view) {
			stored, err := view.GetLastStoredContent(replica.GetKey(change.GetFile()))
			if err != nil {
				return err
			}
			listBases := func() ([]*record.Content, bool) { return []*record.Content{stored}, true }
			if stop = u.config.Cache.StreamContent(getVersion(change).Content, listBases); stop != nil {
				break
			}
		}
		return nil
	})
	if stop != nil {
		defer stop()
		return u.started.Wait(ctx)
	}
	if err != nil { // Run meets the same error.
		u.config.Logger.Debug("the backlog is not streamed", "error", err)
	}
	return nil
}

// listLocalHeads returns the pending saves of local content that are the last of their names, largest first.
func listLocalHeads(view *replica.View) []*record.Change {
	changes := slices.DeleteFunc(view.ListPending(math.MaxInt), func(change *record.Change) bool {
		version := change.GetFile().GetVersion()
		if version.GetContent().GetLocalId() == 0 || isTransient(version.Name) {
			return true
		}
		queue := view.GetQueue(replica.GetKey(change.GetFile()))
		return len(queue) == 0 || queue[len(queue)-1].Id != change.Id
	})
	slices.SortStableFunc(changes, func(a, b *record.Change) int {
		return cmp.Compare(getVersion(b).Content.Size, getVersion(a).Content.Size)
	})
	return changes
}
