package fallback

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// While the next version of a cached file arrives, a listing or a query of attributes describes the cached one. Its device is then a
// lister, whose read-only opens get that version too, because copy programs read as many bytes as they were told.
// A head that has been described counts as served, so that no open gets an earlier version. An outage fails its reads until it is cached.
// During the grace, only a client that has already been given the head is described it, and that binds only its user.

// ListedHead is a head that a listing describes although the version served is an earlier one.
type ListedHead struct {
	key     namespace.Key
	version *record.Version
	// boundClient is set if only that client's user must lose the version served.
	boundClient *Client
	// needsFetch means that the listing must first wait for the head, because an outage would otherwise cost the cached version.
	needsFetch bool
	// isRecentArrival means that the head has come through the feed within replica.ArrivalWindow.
	isRecentArrival bool
}

// Listing is a page of a directory, or the attributes of one file, that is about to be delivered.
type Listing struct {
	// DirectoryID is 0 for a query of attributes.
	DirectoryID uint64
	// FindHeads passes the entries to FindListedHead. It is called again after a wait.
	FindHeads func(hasWaited bool) ([]ListedHead, error)
	// PrepareToBlock is called before each wait.
	PrepareToBlock func()
}

// RecordListing returns once no open can get an earlier version than those that listing describes.
func (s *Selector) RecordListing(ctx context.Context, listing Listing) error {
	heads, err := listing.FindHeads(false)
	if err == nil && s.waitForArrivalEvents(ctx, heads, listing.PrepareToBlock) {
		heads, err = listing.FindHeads(true)
	}
	if err != nil {
		return err
	}
	var isOutdated bool
	if listing.DirectoryID == 0 {
		isOutdated = s.waitForListedHeads(ctx, heads, maxListingWait, listing.PrepareToBlock)
	} else {
		isOutdated = s.waitForPage(ctx, listing.DirectoryID, heads, listing.PrepareToBlock) && !s.config.IsStoreReachable()
	}
	if isOutdated {
		if heads, err = listing.FindHeads(true); err != nil {
			return err
		}
	}
	return s.recordListedHeads(ctx, heads, listing.PrepareToBlock)
}

// recordListedHeads durably makes heads the versions served.
func (s *Selector) recordListedHeads(ctx context.Context, heads []ListedHead, prepareToBlock func()) error {
	if len(heads) == 0 {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err // A canceled request delivers no entry, and may have ended the wait before an outage was detected.
	}
	prepareToBlock()
	for _, head := range heads {
		if head.boundClient != nil {
			s.addPartialReader(head.key, head.version, head.boundClient.User)
			continue
		}
		if s.config.Cache.IsCached(head.version.Content) {
			s.config.Cache.SyncContent(ctx, head.version.Content) // After a crash, the record must not name lost content.
		}
		s.config.States.UpdateForRead(head.key.DirectoryID, func(t Transaction) error { return s.markServed(t, head) })
	}
	err := s.config.States.Sync(ctx)
	for _, head := range heads {
		if head.boundClient == nil {
			s.announceToListers(head.key, head.version)
		}
	}
	return err
}

// markServed is no use of the name, and so leaves the time of its state.
func (s *Selector) markServed(t Transaction, l ListedHead) error {
	state, err := s.config.States.GetState(t.GetView(), l.key)
	if err != nil || state.Served == nil {
		return err
	}
	shown, err := t.GetView().Lookup(l.key)
	if err == nil && (shown.Version.GetSaveId() == l.version.SaveId || namespace.IsLater(l.version, state.Served)) {
		state.Served = l.version
		t.PutState(l.key, state)
	}
	return err
}

// MayServeFallbacks reports whether FindFallback can return a version for any name in directoryID.
func (s *Selector) MayServeFallbacks(directoryID uint64) bool {
	return !s.config.IsStoreReachable() || s.arrivals.containsDirectory(directoryID)
}

// FindFallback returns the version that an outage or a grace serves to client in place of the head of key, or nil.
func (s *Selector) FindFallback(view *replica.View, key namespace.Key, client Client) (*record.Version, error) {
	entry, isReachable := s.arrivals.get(key), s.config.IsStoreReachable()
	if isReachable && !entry.wasOldServed && len(entry.listers) == 0 {
		return nil, nil
	}
	state, err := s.config.States.GetSharedState(view, key)
	if err != nil || state.GetServed() == nil || s.config.Files.ReservesName(key) {
		return nil, err
	}
	shown, err := view.Lookup(key)
	wasGivenOld := entry.wasOldServed && entry.isRecent(s.now()) || slices.Contains(entry.listers, lister{client.GUID, state.Served.SaveId})
	if slices.Contains(listPartialReaders(state), client.User) || isReachable && (!wasGivenOld || !s.mayListFallback(key, client, state, shown.Version)) {
		return nil, err
	}
	return s.resolveFallback(state.Served, shown.Version), err
}

// mayListFallback reports whether state.Served may be described to client in place of head, although the store is reachable.
// A client that has been given head must not go back.
func (s *Selector) mayListFallback(key namespace.Key, client Client, state *record.NameState, head *record.Version) bool {
	return !slices.Contains(listPartialReaders(state), client.User) && s.hasListingGrace(key, client, state.Served, head)
}

func (s *Selector) hasListingGrace(key namespace.Key, client Client, served, head *record.Version) bool {
	entry, now := s.arrivals.get(key), s.now()
	return entry.hasListingGrace(served, head, now) &&
		!s.arrivals.describedSizes.contains(describedSize{key, client.GUID, served.SaveId}, now) && !entry.hasOpenedLater(client.GUID, served)
}

// isLister reports whether the device of client has been described choice.Version, and may still get it.
func (s *Selector) isLister(key namespace.Key, client Client, choice Choice) bool {
	return slices.Contains(s.arrivals.get(key).listers, lister{client.GUID, choice.Version.SaveId}) && s.hasListingGrace(key, client, choice.Version, choice.Withheld)
}

// addLister records that the device of client has been described served in place of head. That also starts the fetch of a name without a subscription.
func (s *Selector) addLister(key namespace.Key, client Client, served, head *record.Version) {
	added := lister{client.GUID, served.SaveId}
	s.arrivals.update(key, true, func(entry *arrival) {
		if !slices.Contains(entry.listers, added) {
			entry.listers = append(entry.listers, added)
		}
	})
	if !s.prefetcher.IsPending(key) {
		s.prefetcher.Add(key, namespace.GetAuthorKey(head), head.Content.GetSize())
	}
}

// FindListedHead examines an entry of a listing for client, which has the sizeBytes and writeTime of the head of key. It returns
// neither result if those are also of the version served. It returns the fallback if the entry must describe that instead.
func (s *Selector) FindListedHead(view *replica.View, key namespace.Key, client Client, sizeBytes, writeTime int64) (head *ListedHead, fallback *record.Version, err error) {
	state, err := s.config.States.GetSharedState(view, key)
	served := state.GetServed()
	if served == nil || sizeBytes == namespace.DataSize(served) && writeTime == served.Metadata.GetWriteTime() || s.config.Files.ReservesName(key) {
		return nil, nil, err
	}
	shown, err := view.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) || shown.Version.SaveId == served.SaveId {
		return nil, nil, err
	}
	head = &ListedHead{key: key, version: shown.Version, isRecentArrival: shown.ArrivedRecently && !shown.IsPending}
	entry, isReachable := s.arrivals.get(key), s.config.IsStoreReachable()
	hasGrace, isPartialReader := entry.hasListingGrace(served, shown.Version, s.now()), slices.Contains(listPartialReaders(state), client.User)
	switch fallback = s.resolveFallback(served, shown.Version); {
	case fallback == nil:
	case isPartialReader && (hasGrace || !isReachable):
		if head.boundClient = &client; state.PartialReadSaveTime >= shown.Version.SaveTime {
			return nil, nil, nil // That is recorded already.
		}
	case !isReachable:
		s.AnnounceLater(key)
		return nil, fallback, nil
	case s.mayListFallback(key, client, state, shown.Version):
		s.addLister(key, client, served, shown.Version)
		return nil, fallback, nil
	case hasGrace:
		head.boundClient = &client
	default:
		head.needsFetch = !s.isDownloading(*head)
	}
	return head, nil, nil
}

// isDownloading reports whether head has had a grace, or is a local edit of a version that had one, and is arriving over a link that answers.
func (s *Selector) isDownloading(head ListedHead) bool {
	entry := s.arrivals.get(head.key)
	hadGrace := entry.endsWith(head.version) || len(entry.versions) > 0 && !head.isRecentArrival
	return hadGrace && s.prefetcher.IsPending(head.key) && s.isLinkResponsive()
}
