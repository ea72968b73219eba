package replica

import (
	"encoding/binary"
	"time"

	"sitefs/internal/storage/record"
)

// ArrivalWindow is how long a version counts as recently arrived.
const ArrivalWindow = 30 * time.Second

var settledPositionKey = []byte("\x00settled-position")

// arrivalWindow dates arrivals by feed position, which needs no record per name and no clock but
// the local one.
type arrivalWindow struct {
	// settledPosition is a feed position that was applied at least ArrivalWindow ago.
	settledPosition uint64
	samples         []positionSample
}

type positionSample struct {
	time     time.Time
	position uint64
}

// isRecentConflictCopy reports whether shown is the conflict copy that first has just made.
func (r *Replica) isRecentConflictCopy(first *record.Change, shown *record.Version) bool {
	return first.GetFile().IsConflictCopy && shown.ConflictOf != "" && r.config.Runtime.Now().Sub(time.Unix(0, first.AcceptTime)) < ArrivalWindow
}

func (r *Replica) loadArrivalWindow() error {
	value, err := (&View{replica: r}).GetLocal(settledPositionKey)
	if len(value) == 8 {
		r.arrivals.settledPosition = binary.BigEndian.Uint64(value)
	}
	return err
}

func (r *Replica) advanceArrivalWindow() {
	if holds := r.config.HoldsArrivals; holds != nil && holds() {
		return
	}
	position, hasAdvanced := r.sampleArrivals()
	if !hasAdvanced {
		return
	}
	// Losing this write only lengthens the window, and the next checkpoint reports a failed journal.
	_ = r.Update(AllDirectories, func(t *Transaction) error {
		t.PutLocal(settledPositionKey, binary.BigEndian.AppendUint64(nil, position))
		return nil
	})
}

func (r *Replica) sampleArrivals() (settledPosition uint64, hasAdvanced bool) {
	r.lockAll()
	defer r.unlockAll()
	window, now := &r.arrivals, r.config.Runtime.Now()
	window.samples = append(window.samples, positionSample{now, r.Position()})
	previous := window.settledPosition
	for now.Sub(window.samples[0].time) >= ArrivalWindow {
		window.settledPosition = max(window.settledPosition, window.samples[0].position)
		window.samples = window.samples[1:]
	}
	return window.settledPosition, window.settledPosition != previous
}
