package replica

import (
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// isMove reports whether a directory has another name or parent after the event, apart from its spelling.
func (e Event) isMove() bool {
	return e.Kind == EventDirectory && e.OldDirectory != nil && e.Directory != nil &&
		namespace.GetDirectoryKey(e.OldDirectory) != namespace.GetDirectoryKey(e.Directory)
}

// FindUndeliveredMove returns the directory that the feed has moved away from key, as it was before,
// or nil once the listeners have had that event. A busy site can show a move long before then.
func (v *View) FindUndeliveredMove(key namespace.Key) *record.Directory {
	return v.replica.undeliveredMoves[key]
}

func (r *Replica) addUndeliveredMoves(events []Event) {
	for _, event := range events {
		if event.isMove() {
			r.undeliveredMoves[namespace.GetDirectoryKey(event.OldDirectory)] = event.OldDirectory
		}
	}
}

func (r *Replica) removeUndeliveredMoves(events []Event) {
	if !slices.ContainsFunc(events, Event.isMove) {
		return
	}
	r.lockAll()
	defer r.unlockAll()
	for _, event := range events {
		if !event.isMove() {
			continue
		}
		if key := namespace.GetDirectoryKey(event.OldDirectory); r.undeliveredMoves[key] == event.OldDirectory {
			delete(r.undeliveredMoves, key)
		}
	}
}
