package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"sitefs/internal/storage/record"
)

// If every gateway resolved every overdue intent, a slow feed would multiply its own load. So the sites that have
// just published are ranked for each directory by rendezvous hashing, and each rank waits longer than the one
// before. Gateways need not agree on the ranks: resolving is idempotent, and every rank has a bounded delay.
//
// The unit is the directory, since a group of ordered puts lies in one and should be completed by one gateway.

// lastResolverRank is shared by all remaining sites, so that the delay does not grow with their number.
const lastResolverRank = 2

// siteActivity dates the last applied record of each site. It is safe for concurrent use.
type siteActivity struct {
	mu    sync.Mutex
	times map[string]time.Time
}

func (a *siteActivity) addBatches(batches []*record.Batch, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.times == nil {
		a.times = map[string]time.Time{}
	}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			site := submission.Site
			if site == "" && len(submission.Records) > 0 { // A sequencer submits the outcome of a delegated put.
				site = submission.Records[0].GetOutcome().GetVersion().GetSite()
			}
			if site != "" {
				a.times[site] = now
			}
		}
	}
}

// listActiveSites returns the sites that have published within window, and forgets the others.
func (a *siteActivity) listActiveSites(now time.Time, window time.Duration) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.times, func(_ string, lastTime time.Time) bool { return now.Sub(lastTime).Abs() >= window })
	return slices.Sorted(maps.Keys(a.times))
}

func hashResolver(site string, directoryID uint64) uint64 {
	hash := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte(site), directoryID))
	return binary.LittleEndian.Uint64(hash[:])
}

// computeRankDelay returns how much later than their first resolver site resolves the intents of a directory.
// It is at most 2.6 times resolveDelay, and 0.6 times if no other site is active.
func computeRankDelay(site string, activeSites []string, directoryID uint64, resolveDelay time.Duration) time.Duration {
	ownHash, isActive := hashResolver(site, directoryID), slices.Contains(activeSites, site)
	rank := 0
	for _, other := range activeSites {
		if !isActive { // The idle sites do not know of each other, so none of them can take a rank alone.
			rank = lastResolverRank
		} else if hashResolver(other, directoryID) < ownHash {
			rank = min(rank+1, lastResolverRank)
		}
	}
	delay := time.Duration(rank) * resolveDelay
	if isRankShared := !isActive || rank == lastResolverRank; isRankShared {
		delay += time.Duration(ownHash % uint64(resolveDelay*3/5+1))
	}
	return delay
}
