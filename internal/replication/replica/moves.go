package replica

import (
	"encoding/binary"
	"errors"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// deliveredMovesKey holds a feed position up to which the listeners have had the events of all moves.
var deliveredMovesKey = []byte("\x00delivered-moves")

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

// replayMoves emits the events of the moves that a crash or a takeover has kept from the listeners.
func (r *Replica) replayMoves() error {
	value, err := (&View{replica: r}).GetLocal(deliveredMovesKey)
	var position uint64
	if len(value) == 8 {
		position = binary.BigEndian.Uint64(value)
		_ = r.config.Index.DeleteMoves(position) // The next start tries again.
	}
	return errors.Join(err, r.emitLoggedMoves(position))
}

// emitLoggedMoves emits an event for each move by another site after position whose old name is still free.
func (r *Replica) emitLoggedMoves(position uint64) error {
	moves, err := r.config.Index.ListMoves(position)
	if err != nil {
		return err
	}
	view, eventCount := &View{replica: r}, len(r.events)
	for _, move := range moves {
		directory, err := view.GetDirectory(move.Id)
		node, lookupErr := view.Lookup(namespace.GetDirectoryKey(move))
		if err := errors.Join(err, lookupErr); err != nil {
			return err
		}
		if directory != nil && !node.IsLive() && move.Site != r.config.Site {
			old := namespace.CopyDirectory(directory)
			old.ParentId, old.Name = move.ParentId, move.Name
			r.emit(Event{Kind: EventDirectory, OldDirectory: old, Directory: directory})
		}
	}
	r.addUndeliveredMoves(r.events[eventCount:])
	return nil
}

// removeUndeliveredMoves runs once the listeners have had events, which are all up to position.
func (r *Replica) removeUndeliveredMoves(events []Event, position uint64) {
	if !slices.ContainsFunc(events, Event.isMove) {
		return
	}
	// Losing this write only repeats the events, and the next checkpoint reports a failed journal.
	_ = r.Update(AllDirectories, func(t *Transaction) error {
		t.PutLocal(deliveredMovesKey, binary.BigEndian.AppendUint64(nil, position))
		return nil
	})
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
