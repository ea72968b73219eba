package pair

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	recordRequestTimeout = 4 * time.Second
	// hedgeInterval keeps one lost request from looking like an outage.
	hedgeInterval = 600 * time.Millisecond
	// putAllowance is how much longer a store that answers reads may fail puts before it counts as silent.
	putAllowance = time.Second
	// A member reads the record every slowPollInterval, which also keeps a connection to the store open,
	// and every fastPollInterval while it may have to act on it.
	slowPollInterval = 5 * time.Second
	fastPollInterval = 500 * time.Millisecond
)

// recordState is what a member knows of the bucket's record. Times are since the start of its process.
type recordState struct {
	// value is nil until the record has been read.
	value     *pairpb.Record
	etag      string
	isNewSite bool
	// Each request from firstSeenAt to lastSeenAt has returned value.
	firstSeenAt, lastSeenAt time.Duration
	// hasOpenPut says that a put which expects etag may still succeed. The first was sent at openPutTime.
	hasOpenPut  bool
	openPutTime time.Duration
	// isSilent says that no request has succeeded since one was sent at silentSince.
	isSilent    bool
	silentSince time.Duration
}

// claim is a candidate's proposal. It is valid only against the record that it was decided on.
type claim struct {
	history history
	basis   *pairpb.Record
	// isForced outlasts the administrator's request.
	isForced     bool
	isPeerSilent bool
	startTime    time.Duration
}

// getWithdrawalRecord returns nil unless the record has a claim that this member ignores. The former primary yields to
// that claim, so neither would serve. It requires mu.
func (m *Member) getWithdrawalRecord() *pairpb.Record {
	claimed := history(m.record.value.History)
	if len(claimed) < 2 || claimed.getLast().Id != m.state.WithdrawnClaimId {
		return nil
	}
	previous := claimed[:len(claimed)-1]
	if previous.getLast().Member == m.config.Member || !m.gatherFacts().isRecordedClaimLate() {
		return nil
	}
	return &pairpb.Record{History: previous, EndedSessionNumber: m.state.WithdrawnSessionNumber, IsClaimWithdrawn: true}
}

// getDesiredRecord returns what this member has to put over the known record, or nil. It requires mu.
func (m *Member) getDesiredRecord() *pairpb.Record {
	known := m.record.value
	switch {
	case known == nil:
		return nil
	case m.role == RoleCandidate && m.claim.basis == known:
		return &pairpb.Record{History: m.claim.history}
	case m.role == RoleCandidate:
		return nil
	case m.role != RolePrimary:
		return m.getWithdrawalRecord()
	}
	f, own := m.gatherFacts(), m.state.Copy
	desired := &pairpb.Record{History: own.History}
	if own.Standing == standingCurrent && f.synchronousSessionNumber == own.SessionNumber {
		desired.SessionNumber = own.SessionNumber
	} else {
		desired.EndedSessionNumber = own.SessionNumber
	}
	isRecorded := f.isRecordSettled && f.getRecordedTimeline().GetId() == getTimeline(own).Id && !known.IsClaimWithdrawn &&
		known.SessionNumber == desired.SessionNumber && known.EndedSessionNumber == desired.EndedSessionNumber
	isRenewalDue := desired.SessionNumber == 0 && f.now-m.record.firstSeenAt >= renewalInterval
	hasStoredInheritance := getTimeline(own).AreInheritedChangesStored && m.lacksRecordOfInheritance()
	if f.hasResigned || f.isSuperseded() || isRecorded && !isRenewalDue && !hasStoredInheritance {
		return nil
	}
	return desired
}

// isRecordUrgent requires mu.
func (m *Member) isRecordUrgent() bool {
	known, own := m.record.value, m.state.Copy
	if m.role == RoleStandby && own.Standing == standingCurrent {
		return known.GetSessionNumber() != own.SessionNumber || history(known.History).getLast().GetId() != getTimeline(own).Id
	}
	return known == nil || m.role == RoleWaiting && m.getTime()-m.peer.heardAt < 2*restartTimeout
}

// synchronizeRecord reads and writes the record until ctx ends.
func (m *Member) synchronizeRecord(ctx context.Context) error {
	requests := platform.NewGroup(m.runtime)
	var hasLostPut atomic.Bool // The result may arrive after hedgeInterval.
	for mustRead := true; ctx.Err() == nil; {
		var err error
		done, isRead := m.runtime.NewEvent(), hasLostPut.Swap(false) || mustRead
		requests.Go(func() error {
			defer done.Set()
			if err = m.requestRecord(ctx, isRead); errors.Is(err, objectstore.ErrPreconditionFailed) {
				hasLostPut.Store(true)
			}
			return nil
		})
		if mustRead = false; !platform.WaitTimeout(ctx, m.runtime, done, hedgeInterval) {
			continue
		}
		if mustRead = err != nil && !isRead; errors.Is(err, objectstore.ErrPreconditionFailed) {
			continue
		} else if err != nil {
			m.logger.Debug("a request for the pair's record failed", "error", err)
			_ = platform.Sleep(ctx, m.runtime, heartbeatInterval)
			continue
		}
		endTime := m.getTime()
		_ = m.waitUntil(ctx, func() bool {
			elapsed := m.getTime() - endTime
			return elapsed >= slowPollInterval || elapsed >= fastPollInterval && m.isRecordUrgent() || m.getDesiredRecord() != nil
		})
	}
	return requests.Wait()
}

// getStoreSilence requires mu.
func (m *Member) getStoreSilence() (silence time.Duration) {
	now := m.getTime()
	if m.record.isSilent {
		silence = now - max(m.record.silentSince, m.runningSince)
	}
	if m.record.hasOpenPut && (m.role == RolePrimary || m.role == RoleCandidate) {
		silence = max(silence, now-max(m.record.openPutTime, m.runningSince)-putAllowance)
	}
	return silence
}

// requestRecord puts the desired record, or reads the record if there is none or mustRead is set.
func (m *Member) requestRecord(ctx context.Context, mustRead bool) (err error) {
	ctx, cancel := m.runtime.WithTimeout(ctx, recordRequestTimeout)
	defer cancel()
	m.mu.Lock()
	state, startTime := &m.record, m.getTime()
	knownETag, result := state.etag, recordState{}
	if !mustRead {
		result.value = m.getDesiredRecord()
	}
	if result.value != nil && !state.hasOpenPut {
		state.hasOpenPut = true
		state.openPutTime = startTime
	}
	if !state.isSilent {
		state.isSilent = true
		state.silentSince = startTime
	}
	m.mu.Unlock()
	if result.value != nil {
		result.value.Nonce = m.runtime.Uint64()
		var version objectstore.Version
		version, err = m.store.Put(ctx, record.PairPrefix+m.config.Site.Name, record.Encode(result.value), objectstore.ExpectETag(knownETag))
		result.etag = version.ETag
	} else {
		result, err = m.readRecord(ctx)
	}
	if err == nil {
		m.update(func() { m.acceptRecord(result, startTime, knownETag) })
	}
	return err
}

// acceptRecord takes the result of a request that was sent at startTime, when the record had knownETag. It requires mu.
func (m *Member) acceptRecord(result recordState, startTime time.Duration, knownETag string) {
	state := &m.record
	followsOutage := state.isSilent && m.getTime()-state.silentSince >= storeTimeout
	state.isSilent = false
	if startTime < m.runningSince || knownETag != state.etag {
		return // The response may have waited during a pause, or have been overtaken.
	}
	state.hasOpenPut = state.hasOpenPut && state.etag == result.etag
	state.lastSeenAt = m.getTime()
	state.isNewSite = result.isNewSite
	if state.value == nil || state.etag != result.etag || followsOutage {
		state.value = result.value
		state.etag = result.etag
		state.firstSeenAt = state.lastSeenAt
	}
}

func (m *Member) readRecord(ctx context.Context) (recordState, error) {
	key := record.PairPrefix + m.config.Site.Name
	object, err := m.store.Get(ctx, key, objectstore.GetOptions{})
	result := recordState{value: &pairpb.Record{}, etag: object.ETag}
	if errors.Is(err, objectstore.ErrNotFound) {
		for options := (objectstore.ListOptions{Prefix: record.AcknowledgementPrefix + m.config.Site.Name + "/", MaxKeys: 1}); ; {
			page, err := m.store.List(ctx, options)
			result.isNewSite, options.PageToken = len(page.Objects) == 0, page.NextPageToken
			if err != nil || !result.isNewSite || options.PageToken == "" { // An empty page need not be the last.
				return result, err
			}
		}
	} else if err != nil {
		return result, err
	}
	if err := record.Decode(object.Body, result.value); errors.Is(err, record.ErrNewerFormat) {
		return result, fmt.Errorf("decode %s: %w", key, err)
	} else if err != nil {
		result.value = &pairpb.Record{} // It permits no takeover, and the primary replaces it.
	}
	return result, nil
}
