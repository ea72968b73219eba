package smb

import "sitefs/internal/server/smb/wire"

const (
	// creditSize is the payload that one credit pays for.
	creditSize = 64 << 10
	maxCredits = 8192
)

// creditWindow tracks the message IDs that a client may use (MS-SMB2 3.3.1.1).
// Invariant: low <= high <= low+maxCredits; every ID below low is used, and low itself is not.
type creditWindow struct {
	low, high uint64
	used      [maxCredits / 64]uint64
}

func (w *creditWindow) locateBit(id uint64) (word *uint64, mask uint64) {
	return &w.used[id%maxCredits/64], 1 << (id % 64)
}

// consume marks count IDs from first as used. It reports false if one was not granted or is used.
func (w *creditWindow) consume(first uint64, count uint16) bool {
	if first < w.low || first >= w.high || uint64(count) > w.high-first {
		return false
	}
	for id := first; id < first+uint64(count); id++ {
		word, mask := w.locateBit(id)
		if *word&mask != 0 {
			return false
		}
		*word |= mask
	}
	for word, mask := w.locateBit(w.low); *word&mask != 0; word, mask = w.locateBit(w.low) {
		*word &^= mask
		w.low++
	}
	return true
}

// grant extends the window by up to requested IDs and returns how many. It returns zero only while the
// client still holds the ID at the low end of a full window.
func (w *creditWindow) grant(requested uint16) uint16 {
	granted := min(uint64(max(requested, 1)), maxCredits-(w.high-w.low))
	w.high += granted
	return uint16(granted)
}

// measurePayload returns the payload sizes that a request declares for itself and for its reply
// (MS-SMB2 3.1.5.2). body holds at least the command's fixed part.
func measurePayload(command wire.Command, body []byte) (requestSize, replySize uint64) {
	field := func(offset int) uint64 { return uint64(wire.Uint32(body, offset)) }
	switch command {
	case wire.CommandRead, wire.CommandChangeNotify:
		return 0, field(4)
	case wire.CommandWrite, wire.CommandSetInfo:
		return field(4), 0
	case wire.CommandQueryInfo:
		return field(12), field(4)
	case wire.CommandQueryDirectory:
		return 0, field(28)
	case wire.CommandIoctl:
		return field(28) + field(40), field(32) + field(44)
	}
	return 0, 0
}
