package uploader

import (
	"slices"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/record"
)

// flight is a chain of puts that is being committed.
type flight struct {
	chain []feed.EntryPut
	// carrier is the longer chain that sends this one, or nil. It is guarded by flights.mu, and set before carried.
	carrier        *flight
	carried, ended platform.Event
}

// flights holds the flights of one uploader.
type flights struct {
	runtime platform.Runtime

	mu sync.Mutex
	// byChangeID holds the flight whose last put stores each change.
	byChangeID map[uint64]*flight
	// unsent holds the flights that wait for a carrier, by the intent of their last put.
	unsent map[*record.Intent]*flight
}

func newFlights(runtime platform.Runtime) *flights {
	return &flights{runtime: runtime, byChangeID: map[uint64]*flight{}, unsent: map[*record.Intent]*flight{}}
}

func getLastIntent(chain []feed.EntryPut) *record.Intent { return chain[len(chain)-1].Intent }

// add records the chain whose last put stores changes. It becomes the carrier of an unsent flight of its other puts.
func (f *flights) add(changes []*record.Change, chain []feed.EntryPut, awaitsCarrier bool) *flight {
	f.mu.Lock()
	defer f.mu.Unlock()
	added := &flight{chain: chain, carried: f.runtime.NewEvent(), ended: f.runtime.NewEvent()}
	for _, change := range changes {
		f.byChangeID[change.Id] = added
	}
	if prefix := f.findUnsent(chain[:len(chain)-1]); prefix != nil {
		delete(f.unsent, getLastIntent(prefix.chain))
		prefix.carrier = added
		prefix.carried.Set()
	}
	if awaitsCarrier {
		f.unsent[getLastIntent(chain)] = added
	}
	return added
}

// findUnsent returns the unsent flight that has the puts of chain, or nil. It needs f.mu.
func (f *flights) findUnsent(chain []feed.EntryPut) *flight {
	if len(chain) == 0 {
		return nil
	}
	found := f.unsent[getLastIntent(chain)]
	if found == nil || !slices.EqualFunc(found.chain, chain, func(a, b feed.EntryPut) bool { return a.Intent == b.Intent }) {
		return nil
	}
	return found
}

// canCarry reports whether a put behind chain would be its carrier.
func (f *flights) canCarry(chain []feed.EntryPut) bool {
	sizeBytes := 0
	for _, put := range chain {
		sizeBytes += len(put.Object)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return sizeBytes <= maxChainedBytes && f.findUnsent(chain) != nil
}

// takeCarrier ends the wait of waiting for a carrier, and returns that or nil.
func (f *flights) takeCarrier(waiting *flight) *flight {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.unsent, getLastIntent(waiting.chain))
	return waiting.carrier
}

func (f *flights) remove(changes []*record.Change, removed *flight) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, change := range changes {
		delete(f.byChangeID, change.Id)
	}
	removed.ended.Set()
}

// getChain returns the chain whose last put stores the change, or nil.
func (f *flights) getChain(changeID uint64) []feed.EntryPut {
	f.mu.Lock()
	defer f.mu.Unlock()
	if found := f.byChangeID[changeID]; found != nil {
		return found.chain
	}
	return nil
}
