package admin

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// waitForStoredSaves returns the sites that have not confirmed, within timeout, that their changes beneath a directory are
// in the feed. It updates directoryID if that directory was new, and has been merged with that of another site.
func (s *Service) waitForStoredSaves(requestContext context.Context, directoryID *uint64, timeout time.Duration) (unconfirmedSites []string, _ error) {
	registeredSites, err := s.listRegisteredSites(requestContext)
	if err != nil {
		return nil, api.Errorf(http.StatusServiceUnavailable, "no snapshot was made, because the store does not answer: %v", err)
	}
	ctx, cancel := context.WithTimeout(requestContext, timeout)
	defer cancel()
	request := s.requests.openRequest(registeredSites)
	defer request.close()
	ownErr := s.waitForStoredDirectory(ctx, directoryID)
	if ownErr == nil {
		ownErr = request.publish(ctx, &record.SiteRequest{Kind: &record.SiteRequest_DirectoryId{DirectoryId: *directoryID}})
	}
	if ownErr == nil {
		ownErr = s.waitForOwnChanges(ctx, *directoryID)
	}
	if ownErr != nil && ctx.Err() == nil {
		return nil, ownErr
	}
	if unconfirmedSites, err = request.waitForSites(ctx, nil); ownErr != nil {
		unconfirmedSites = append(unconfirmedSites, s.config.SiteName)
	}
	slices.Sort(unconfirmedSites)
	return unconfirmedSites, cmp.Or(err, requestContext.Err())
}

// waitForStoredDirectory returns once the other sites can know the ID of a directory.
func (s *Service) waitForStoredDirectory(ctx context.Context, directoryID *uint64) error {
	return pollUntil(ctx, func() (isStored bool, _ error) {
		_ = s.site.Replica.Read(func(view *replica.View) error {
			*directoryID = view.ResolveDirectoryID(*directoryID)
			return nil
		})
		directory, err := s.site.Index.GetDirectory(*directoryID)
		return directory != nil, err
	})
}

// waitForOwnChanges returns once the changes that this site has acknowledged beneath directoryID are in the feed.
func (s *Service) waitForOwnChanges(ctx context.Context, directoryID uint64) error {
	if err := s.site.WaitStarted(ctx); err != nil {
		return err
	}
	// A change that loses a race leaves a new one, such as its conflict copy. Later saves must not prolong the wait without bound.
	for round := 0; ; round++ {
		ids, err := s.listPendingBeneath(directoryID, round > 1)
		if len(ids) == 0 || err != nil {
			return cmp.Or(err, pollUntil(ctx, func() (bool, error) { return !s.site.Feed.IsRepublishing(), nil }))
		}
		err = pollUntil(ctx, func() (bool, error) {
			err := s.site.Replica.Read(func(view *replica.View) error {
				for len(ids) > 0 && view.GetChange(ids[0]) == nil {
					ids = ids[1:]
				}
				return nil
			})
			return len(ids) == 0, err
		})
		if err != nil {
			return err
		}
	}
}

// listPendingBeneath returns the IDs of the pending changes that affect a snapshot of rootID. isForCopies selects only conflict copies.
func (s *Service) listPendingBeneath(rootID uint64, isForCopies bool) (ids []uint64, _ error) {
	var changes []*record.Change
	_ = s.site.Replica.Read(func(view *replica.View) error {
		changes = view.ListPending(math.MaxInt)
		return nil
	})
	for page := range slices.Chunk(changes, maxListedChangeCount) { // Saves wait for the lock.
		err := s.site.Replica.Read(func(view *replica.View) (err error) {
			for index := 0; index < len(page) && err == nil; index++ {
				var isAffected bool
				if isAffected, err = s.affectsDirectory(view, page[index], rootID); isAffected && (!isForCopies || page[index].GetFile().GetIsConflictCopy()) {
					ids = append(ids, page[index].Id)
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// affectsDirectory reports whether change is beneath rootID, or is that of an ancestor, whose ACL it may inherit.
func (s *Service) affectsDirectory(view *replica.View, change *record.Change, rootID uint64) (bool, error) {
	if file := change.GetFile(); file != nil {
		return s.isBeneath(view, file.DirectoryId, rootID)
	}
	operation := change.GetDirectoryOperation()
	if operation == nil {
		return false, nil
	}
	for _, pair := range [][2]uint64{{operation.DirectoryId, rootID}, {operation.ParentId, rootID}, {rootID, operation.DirectoryId}} {
		if isAffected, err := s.isBeneath(view, pair[0], pair[1]); isAffected || err != nil {
			return isAffected, err
		}
	}
	return false, nil
}

// isBeneath reports whether ancestorID is on the path of a live or removed directory, before or after the pending moves.
func (s *Service) isBeneath(view *replica.View, directoryID, ancestorID uint64) (bool, error) {
	if directoryID == 0 {
		return false, nil
	}
	shown, shownErr := view.ListPathDirectories(directoryID)
	stored, err := s.site.History.ListAncestors(directoryID)
	return slices.ContainsFunc(slices.Concat(shown, stored), func(directory *record.Directory) bool { return directory.GetId() == ancestorID }), cmp.Or(shownErr, err)
}
