package fallback

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// Open is the progress of choosing the version of one open.
type Open struct {
	Client Client
	Key    namespace.Key
	// IsNamedStream is set if the open is not for the file's data, and Truncates if it empties its stream.
	IsNamedStream, Truncates, IsReadOnly bool
	// HoldsLockFile is set if the client has the lock file of the document, and so reads in order to edit.
	HoldsLockFile bool
	// MayFetch allows SelectVersion to set Uncached and to choose nothing. The caller then calls WaitForHead.
	MayFetch bool
	// Uncached is a head that has a cached predecessor. The caller releases its content.
	Uncached *record.Version
	// Predecessor is that cached version.
	Predecessor Choice
	// Served is set if the name's state must record the chosen version.
	Served *record.Version

	// prefersCached chooses the later of Uncached and Predecessor that is cached, unless the current head is.
	prefersCached bool
	// isByLister is set if the open gets Predecessor because its device has been described that version.
	isByLister bool
	// wasFetched is set once all of Uncached has been downloaded, whether or not the cache has kept it.
	wasFetched bool
	// predecessorKey is the name that the file had when Predecessor was set.
	predecessorKey namespace.Key
	// partialReaders are the users who have read part of a later version than Predecessor.
	partialReaders []string
}

// Choice is a version to serve. Withheld is the newer version that it replaces, or nil if it is the head.
type Choice struct {
	Version, Withheld *record.Version
}

// SelectVersion chooses the live head or the last version served. It chooses no version if the caller must try to fetch the head first.
func (s *Selector) SelectVersion(open *Open, state *record.NameState, head *record.Version) Choice {
	served := state.Served
	isServed := served != nil && served.SaveId == head.SaveId
	isOwnStream := open.IsNamedStream && state.LocalSaveId == head.SaveId
	var fallback *record.Version
	if served != nil && !isServed && !isOwnStream && (open.MayFetch || open.prefersCached) {
		if open.Uncached != nil && namespace.IsLater(open.Uncached, served) && s.resolveFallback(open.Uncached, head) != nil {
			served, open.Served = open.Uncached, open.Uncached // The next version arrived during the fetch.
		}
		fallback = s.resolveFallback(served, head)
	}
	switch {
	case fallback != nil && open.MayFetch:
		s.config.Cache.Retain(head.Content)
		open.Uncached, open.Predecessor, open.predecessorKey = head, Choice{fallback, head}, open.Key
		open.partialReaders = listPartialReaders(state)
		return Choice{}
	case open.prefersCached && (served == nil || open.Key != open.predecessorKey) && !s.config.Cache.IsCached(head.Content):
		return open.Predecessor // A colleague's save has moved or replaced the file during the wait.
	case fallback != nil:
		if !open.isByLister { // A lister gets its own event.
			s.AnnounceLater(open.Key)
		}
		return Choice{fallback, head}
	}
	// Stored content outlives the local ID under which it was saved.
	isNowStored := isServed && served.Content.GetLocalId() != head.Content.GetLocalId()
	if !open.Truncates && (!isServed || isNowStored || s.getAge(state.Time) > s.config.RefreshInterval) {
		open.Served = head
	}
	return Choice{Version: head}
}

// RecordOpen records open.Served, if that is set. It returns true instead if the head is read as it arrives, so that
// the caller must report its reads to RecordPartialReader. listVersionsInUse returns those of the file's other handles.
func (s *Selector) RecordOpen(ctx context.Context, open *Open, listVersionsInUse func() []*record.Version) (isStreamed bool) {
	isCached := func(version *record.Version) bool { return s.config.Cache.IsCached(version.Content) }
	// An earlier version that another handle is reading may be cached first.
	isEarlierDownload := func(read *record.Version) bool { return namespace.IsLater(open.Served, read) && !isCached(read) }
	switch {
	case open.Served == nil:
	case open.Uncached != nil && !open.prefersCached && !open.wasFetched && !isCached(open.Served):
		s.arrivals.addStreamer(open.Key, open.Client.GUID, open.Served)
		return true
	case open.Uncached == nil && slices.ContainsFunc(listVersionsInUse(), isEarlierDownload) && !isCached(open.Served):
		s.prefetcher.Add(open.Key, "", open.Served.Content.GetSize())
		s.arrivals.addStreamer(open.Key, open.Client.GUID, open.Served)
		return true
	default:
		s.RecordServed(ctx, open.Key, open.Served)
	}
	return false
}

// AnnounceLater publishes a modification of key once opens would no longer get its fallback.
func (s *Selector) AnnounceLater(key namespace.Key) {
	s.arrivals.update(key, true, func(entry *arrival) { entry.wasOldServed = true })
}

// RecordServed makes served the version served at key, unless a later one is.
func (s *Selector) RecordServed(ctx context.Context, key namespace.Key, served *record.Version) {
	s.config.Cache.SyncContent(ctx, served.Content) // After a crash, the record must not name lost content.
	var head *record.Version
	s.config.States.UpdateForRead(key.DirectoryID, func(t Transaction) error {
		state, err := s.config.States.GetState(t.GetView(), key)
		if err != nil {
			return err
		}
		shown, err := t.GetView().Lookup(key)
		head = shown.Version
		isLatest := state.Served != nil && namespace.IsLater(served, state.Served)
		// A name without a version served is either unused, or has lost its file to a local delete.
		isFirst := state.Served == nil && namespace.IsLive(head) && (state.Time == 0 || merge.IsSameDocument(head.Metadata, served.Metadata))
		if err == nil && (head.GetSaveId() == served.SaveId || isLatest || isFirst) {
			if head.GetSaveId() == served.SaveId {
				state.PartialReadSaveTime = 0
			}
			if state.Served = served; !s.isSubscribed(state) { // An open alone starts no subscription.
				state.UnopenedCount = unsubscribedCount
			}
			t.PutUsedState(key, state)
		}
		return err
	})
	if namespace.IsLive(head) && head.SaveId != served.SaveId {
		s.prefetchRetries.Add(key) // It may have arrived before the name was in use.
	}
}
