package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/record"
)

// A directory is contained in the named snapshots of its row in tableSnapshotScopes, and in those that contain its parent
// and are not older than its arrival there. A move writes that row, so it changes the result for no directory. A new
// directory counts as contained in its parent's snapshots, whose preserved rows say that it and its names were absent.

type snapshotMember = *record.SnapshotScope_Member

func compareMemberSequence(member snapshotMember, sequence uint64) int {
	return cmp.Compare(member.Sequence, sequence)
}

// scopeReader finds the snapshots that contain a directory, in one state.
type scopeReader struct {
	*rowReader
	readDirectory func(id uint64) (*record.Directory, error)
	// members caches listMembers.
	members map[uint64][]snapshotMember
}

func (v *view) newScopeReader() *scopeReader {
	return &scopeReader{&v.rowReader, v.getCachedDirectory, map[uint64][]snapshotMember{}}
}

func (t *transaction) newScopeReader() *scopeReader {
	if t.snapshotMembers == nil {
		t.snapshotMembers = map[uint64][]snapshotMember{}
	}
	return &scopeReader{&t.rowReader, func(id uint64) (*record.Directory, error) { return t.GetDirectory(id), nil }, t.snapshotMembers}
}

func (r *rowReader) getScope(directoryID uint64) (*record.SnapshotScope, error) {
	scope, err := getMessage[record.SnapshotScope](r, r.formatIDKey(tableSnapshotScopes, directoryID))
	return cmp.Or(scope, &record.SnapshotScope{}), err
}

// listMembers returns the snapshots that contain a directory, ordered by sequence. Some may be released.
func (r *scopeReader) listMembers(directoryID uint64) ([]snapshotMember, error) {
	if members, isCached := r.members[directoryID]; isCached || directoryID == 0 {
		return members, nil
	}
	directory, directoryErr := r.readDirectory(directoryID)
	scope, scopeErr := r.getScope(directoryID)
	members, parentErr := r.listMembers(directory.GetParentId())
	if err := cmp.Or(directoryErr, scopeErr, parentErr); err != nil {
		return nil, err
	}
	earlierCount, _ := slices.BinarySearchFunc(members, scope.ArrivalSequence, compareMemberSequence)
	if members = members[earlierCount:]; len(scope.Members) > 0 {
		members = slices.Concat(members, scope.Members)
		slices.SortFunc(members, func(a, b snapshotMember) int {
			return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.SnapshotId, b.SnapshotId))
		})
	}
	const maxCachedCount = 1 << 16
	if len(r.members) == maxCachedCount {
		clear(r.members)
	}
	r.members[directoryID] = members
	return members, nil
}

func (r *rowReader) hasNamedSnapshot(id uint64) (bool, error) {
	row, err := r.getRow(r.formatIDKey(tableNamedSnapshots, id))
	return row != nil, err
}

func (r *rowReader) omitReleased(members []snapshotMember) (kept []snapshotMember, _ error) {
	for _, member := range members {
		if isKept, err := r.hasNamedSnapshot(member.SnapshotId); err != nil {
			return nil, err
		} else if isKept {
			kept = append(kept, member)
		}
	}
	return kept, nil
}

// listKeptMembers is listMembers without the released snapshots.
func (r *scopeReader) listKeptMembers(directoryID uint64) ([]snapshotMember, error) {
	members, err := r.listMembers(directoryID)
	if err != nil {
		return nil, err
	}
	return r.omitReleased(members)
}

// listSnapshots returns the snapshots that contain a directory, oldest first.
func (r *scopeReader) listSnapshots(directoryID uint64) (snapshots []*record.NamedSnapshot, err error) {
	members, err := r.listKeptMembers(directoryID)
	snapshots = make([]*record.NamedSnapshot, len(members))
	for index := 0; index < len(members) && err == nil; index++ {
		snapshots[index], err = r.getNamedSnapshot(members[index].SnapshotId)
	}
	if err != nil {
		return nil, err
	}
	return snapshots, nil
}

func (r *rowReader) getNamedSnapshot(id uint64) (*record.NamedSnapshot, error) {
	return getMessage[record.NamedSnapshot](r, r.formatIDKey(tableNamedSnapshots, id))
}

// pruneScope returns the row of a directory without the released snapshots, or nil if it has no effect.
func (r *scopeReader) pruneScope(directoryID uint64) ([]byte, error) {
	scope, scopeErr := r.getScope(directoryID)
	directory, directoryErr := r.readDirectory(directoryID)
	inherited, parentErr := r.listKeptMembers(directory.GetParentId())
	members, err := r.omitReleased(scope.Members)
	excludesInherited := len(inherited) > 0 && inherited[0].Sequence < scope.ArrivalSequence
	if err = cmp.Or(scopeErr, directoryErr, parentErr, err); err != nil || len(members) == 0 && !excludesInherited {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(&record.SnapshotScope{Members: members, ArrivalSequence: scope.ArrivalSequence})
}

func (t *transaction) listSnapshotMembers(directoryID uint64) []snapshotMember {
	members, err := t.newScopeReader().listMembers(directoryID)
	t.keepError(err)
	return members
}

func (t *transaction) putScope(directoryID uint64, scope *record.SnapshotScope) {
	t.setMessage(t.formatIDKey(tableSnapshotScopes, directoryID), scope)
	t.snapshotMembers = nil
}

// detachSnapshotScope runs before moved gets its new parent.
func (t *transaction) detachSnapshotScope(moved *record.Directory) {
	members, membersErr := t.newScopeReader().listKeptMembers(moved.Id)
	inherited, err := t.newScopeReader().listKeptMembers(moved.ParentId)
	t.keepError(cmp.Or(membersErr, err))
	if t.snapshotMembers = nil; len(members)+len(inherited) > 0 {
		t.putScope(moved.Id, &record.SnapshotScope{Members: members, ArrivalSequence: t.sequence})
	}
}

func (t *transaction) hasNamedSnapshots() bool {
	key := [...]byte{byte(t.slot), tableNamedSnapshots}
	if row := t.rows[string(key[:])]; row != nil { // Every save asks, so this path does not allocate.
		return row.value != nil
	}
	return t.loadRow(t.formatTableKey(tableNamedSnapshots)).value != nil
}

func (t *transaction) addSnapshotCount(change int64) {
	key := t.formatTableKey(tableNamedSnapshots)
	count, err := t.getNumber(key)
	t.keepError(err)
	var row []byte
	if count += uint64(change); count > 0 {
		row = binary.AppendUvarint(nil, count)
	}
	t.setRow(key, row)
}

func (t *transaction) ListNamedSnapshots(directoryID uint64) []*record.NamedSnapshot {
	snapshots, err := t.newScopeReader().listSnapshots(directoryID)
	t.keepError(err)
	return slices.DeleteFunc(snapshots, func(snapshot *record.NamedSnapshot) bool { return snapshot.DirectoryId != directoryID })
}

func (t *transaction) AddNamedSnapshot(snapshot *record.NamedSnapshot) {
	scope, err := t.getScope(snapshot.DirectoryId)
	t.keepError(err)
	scope.Members = append(scope.Members, &record.SnapshotScope_Member{SnapshotId: snapshot.Id, Sequence: snapshot.Sequence})
	t.putScope(snapshot.DirectoryId, scope)
	t.setMessage(t.formatIDKey(tableNamedSnapshots, snapshot.Id), snapshot)
	t.addSnapshotCount(1)
}

func (t *transaction) ReleaseNamedSnapshot(id uint64) {
	snapshot, err := t.getNamedSnapshot(id)
	if t.keepError(err); snapshot == nil {
		return
	}
	t.setRow(t.formatIDKey(tableNamedSnapshots, id), nil)
	t.addSnapshotCount(-1)
	t.PruneRow(t.formatIDKey(tableSnapshotScopes, snapshot.DirectoryId)[1:])
}
