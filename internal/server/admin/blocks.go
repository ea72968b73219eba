package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/blocklist"
	"sitefs/internal/storage/objectstore"
)

const (
	blockPollInterval = 2 * time.Second
	// blockRequestTimeout bounds one exchange of the list with the store.
	blockRequestTimeout = 5 * time.Second
)

// BlockUser refuses a user's logons and ends the user's sessions: here at once, and at the other sites
// when they next read the list.
func (s *Service) BlockUser(_ context.Context, request api.UserRequest) (api.Result, error) {
	err := s.config.BlockList.SetBlocked(request.User, true)
	endedCount := s.config.FileServer.GetServer().EndBlockedSessions()
	if err != nil {
		return api.Result{}, convertBlockError(err)
	}
	return s.recordAction("block_user", "", "Blocked %s, and ended %s at this site.", request.User, display.FormatCount(endedCount, "session"))
}

// UnblockUser removes a block at every site.
func (s *Service) UnblockUser(_ context.Context, request api.UserRequest) (api.Result, error) {
	if err := s.config.BlockList.SetBlocked(request.User, false); err != nil {
		return api.Result{}, convertBlockError(err)
	}
	return s.recordAction("unblock_user", "", "Unblocked %s.", request.User)
}

func convertBlockError(err error) error {
	switch {
	case errors.Is(err, blocklist.ErrInvalidUser):
		return api.Errorf(http.StatusBadRequest, "%v", err)
	case errors.Is(err, blocklist.ErrNotBlocked):
		return api.Errorf(http.StatusNotFound, "%v; `sitefs block` lists the blocks", err)
	}
	return err
}

// ListBlocks returns the blocked users, and the sites that have not reported the same list.
func (s *Service) ListBlocks(context.Context, api.Empty) (api.Blocks, error) {
	if err := s.requireIndex(); err != nil {
		return api.Blocks{}, err
	}
	blocks := api.Blocks{Users: []api.BlockedUser{}, UnconfirmedSites: []string{}}
	for _, entry := range s.config.BlockList.ListBlocked() {
		blocks.Users = append(blocks.Users, api.BlockedUser{User: entry.User, Time: entry.Time, Site: entry.Site, MatchedUser: entry.MatchedUser})
	}
	digest := s.config.BlockList.GetDigest()
	statuses, err := s.site.Index.ListSites()
	for _, status := range statuses {
		isOtherLiveSite := status.Site != s.config.SiteName && !status.IsRetired
		if isOtherLiveSite && status.Details.GetBlockListDigest() != digest {
			blocks.UnconfirmedSites = append(blocks.UnconfirmedSites, status.Site)
		}
	}
	return blocks, err
}

// SynchronizeBlocks makes one attempt to exchange the list with the store, and enforces what arrives.
func (s *Service) SynchronizeBlocks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, blockRequestTimeout)
	defer cancel()
	arrived, err := s.config.BlockList.Synchronize(ctx, s.site.Store)
	if len(arrived) > 0 {
		s.config.FileServer.GetServer().EndBlockedSessions()
	}
	for _, entry := range arrived {
		if entry.IsBlocked {
			_, _ = s.recordAction("block_user", "", "Site %s blocked %s.", entry.Site, entry.User)
		} else {
			_, _ = s.recordAction("unblock_user", "", "Site %s unblocked %s.", entry.Site, entry.User)
		}
	}
	isTransient := ctx.Err() != nil || errors.Is(err, objectstore.ErrPreconditionFailed) || !s.site.Monitor.IsReachable()
	if err != nil && !isTransient {
		s.config.Logger.Warn("cannot synchronize the list of blocked users", "error", err)
	}
}

// watchBlocks follows the list, and confirms each change to the other sites ahead of the next regular status.
func (s *Service) watchBlocks(ctx context.Context) error {
	reportedDigest := s.config.BlockList.GetDigest()
	return repeat(ctx, blockPollInterval, func() {
		s.SynchronizeBlocks(ctx)
		if digest := s.config.BlockList.GetDigest(); digest != reportedDigest && s.site.Monitor.IsReachable() {
			reportedDigest = digest
			s.reportStatus(ctx)
		}
	})
}
