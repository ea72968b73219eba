package index

import (
	"encoding/binary"
	"errors"
	"math"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// A gateway's index logs each move of a directory in the write that applies it, so that neither a crash nor a
// snapshot hides the old name. The log is no part of the digest or of a snapshot.

func formatMoveKey(position uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{movePrefix}, position)
}

// logMove adds a row to writes if the change of a directory at position is a move. Either state may be nil.
func (x *Index) logMove(writes *kv.Batch, position uint64, before, after *record.Directory) {
	isLive := before != nil && after != nil && !before.IsRemoved && !after.IsRemoved
	if x.config.DerivesDirectoryTimes && isLive && namespace.GetDirectoryKey(before) != namespace.GetDirectoryKey(after) {
		move := &record.Directory{Id: before.Id, ParentId: before.ParentId, Name: before.Name, Site: after.Site}
		writes.Set(binary.BigEndian.AppendUint64(formatMoveKey(position), move.Id), record.Encode(move))
	}
}

// logSnapshotMoves is logMove for each directory of the snapshot at position, which has been loaded into target.
func (x *Index) logSnapshotMoves(writes *kv.Batch, position uint64, target slot) error {
	if !x.config.DerivesDirectoryTimes || x.Position() == 0 {
		return nil
	}
	return estimationPass{reader: x.config.KV, slot: target}.compareDirectories(func(seen, directory *record.Directory) {
		x.logMove(writes, position, seen, directory)
	})
}

// ListMoves returns, oldest first, the logged moves after position. Each has the ID, the old parent and the old name of
// a directory, and the site that moved it.
func (x *Index) ListMoves(position uint64) (moves []*record.Directory, err error) {
	scanErr := x.config.KV.Scan(formatMoveKey(position+1), formatMoveKey(math.MaxUint64), func(_, row []byte) bool {
		move := &record.Directory{}
		moves, err = append(moves, move), record.Decode(row, move)
		return err == nil
	})
	return moves, errors.Join(err, scanErr)
}

// DeleteMoves removes the logged moves up to position.
func (x *Index) DeleteMoves(position uint64) error {
	var writes kv.Batch
	writes.DeleteRange(formatMoveKey(0), formatMoveKey(position+1))
	return x.config.KV.Write(&writes)
}
