package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

func newSnapshotCreation(id, directoryID uint64, name string) *record.Record {
	creation := &record.NamedSnapshot{Id: id, DirectoryId: directoryID, Name: name}
	return namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_Creation{Creation: creation}})
}

func newSnapshotRelease(id uint64) *record.Record {
	return namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_ReleasedId{ReleasedId: id}})
}

func (f fixture) listPruningRecords(limit int) (records []*record.Record) {
	for startAfter := []byte(nil); len(records) < limit; {
		keys, err := f.ListPrunableKeys(startAfter, 3)
		require.NoError(f.t, err)
		if len(keys) == 0 {
			break
		}
		for _, startAfter = range keys {
			records = append(records, namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_PrunedKey{PrunedKey: startAfter}}))
		}
	}
	return records
}

// treeState maps each path to the encoded child, with the entries of the files and the IDs of the directories.
type treeState struct {
	children     map[string]string
	entries      []*record.Entry
	directoryIDs []uint64
}

func readTreeState(t *testing.T, list func(uint64, string, int) ([]Child, error), directoryID uint64) treeState {
	state := treeState{children: map[string]string{}}
	var visit func(directoryID uint64, prefix string)
	visit = func(directoryID uint64, prefix string) {
		state.directoryIDs = append(state.directoryIDs, directoryID)
		for afterName, hasMore := "", true; hasMore; {
			children, err := list(directoryID, afterName, 3)
			require.NoError(t, err)
			for _, child := range children {
				require.Greater(t, child.FoldedName, afterName)
				if afterName = child.FoldedName; child.Entry != nil {
					state.children[prefix+afterName], state.entries = string(record.Encode(child.Entry)), append(state.entries, child.Entry)
				} else {
					state.children[prefix+afterName] = string(record.Encode(child.Directory))
					visit(child.Directory.Id, prefix+afterName+"/")
				}
			}
			hasMore = len(children) == 3
		}
	}
	visit(directoryID, "")
	return state
}

// snapshotModel applies random batches, and remembers the subtree that each snapshot must show.
type snapshotModel struct {
	fixture
	random   *rand.Rand
	lastID   uint64
	batches  []*record.Batch
	expected map[uint64]treeState
}

func (m *snapshotModel) generateRecords() []*record.Record {
	const directoryCount, firstDirectoryID = 9, 100
	selectDirectory := func() uint64 {
		if number := m.random.Uint64N(directoryCount + 1); number < directoryCount {
			return firstDirectoryID + number
		}
		return root
	}
	directoryID, name := selectDirectory(), fmt.Sprint("n", m.random.IntN(4))
	directory, err := m.GetDirectory(directoryID)
	require.NoError(m.t, err)
	m.lastID++
	switch choice, ids := m.random.IntN(40), slices.Sorted(maps.Keys(m.expected)); {
	case choice < 12:
		return []*record.Record{newSave(directoryID, name, m.lastID, m.lastID)}
	case choice < 21:
		return []*record.Record{newDelete(directoryID, name, m.lastID)}
	case choice < 24:
		return []*record.Record{newMake(directoryID, selectDirectory(), name)}
	case choice < 31:
		return []*record.Record{newMove(m.lastID, directory.GetLastMoveId(), directoryID, selectDirectory(), name)}
	case choice < 34:
		return []*record.Record{newRemove(m.lastID, directoryID)}
	case choice < 37:
		return []*record.Record{newSnapshotCreation(m.lastID, directoryID, fmt.Sprint(m.lastID))}
	case choice < 39 && len(ids) > 0:
		return []*record.Record{newSnapshotRelease(ids[m.random.IntN(len(ids))])}
	}
	return m.listPruningRecords(1 + m.random.IntN(20))
}

func (m *snapshotModel) applyAndCheck(records ...*record.Record) {
	m.batches = append(m.batches, newBatch(m.Position()+1, records...))
	m.applyBatches(m.batches[len(m.batches)-1])
	snapshots, err := m.ListNamedSnapshots()
	require.NoError(m.t, err)
	remaining, isShown := map[uint64]treeState{}, map[string]bool{}
	for _, snapshot := range snapshots {
		expected, isKnown := m.expected[snapshot.Id]
		if !isKnown {
			expected = readTreeState(m.t, m.ListChildren, snapshot.DirectoryId)
		}
		remaining[snapshot.Id] = expected
		require.Equal(m.t, expected.children, readTreeState(m.t, m.OpenTree(snapshot).ListChildren, snapshot.DirectoryId).children, "position %d", m.Position())
		for _, entry := range expected.entries {
			isShown[string(record.Encode(entry))] = true
		}
	}
	m.expected = remaining
	// The preserved files are exactly those that a snapshot shows and that are not current.
	require.NoError(m.t, m.VisitPreservedFiles(func(file PreservedFile) error {
		require.True(m.t, isShown[string(record.Encode(file.Entry))], "position %d: %v", m.Position(), file.Entry)
		return nil
	}))
}

func (m *snapshotModel) checkLookups() {
	for id, expected := range m.expected {
		snapshot, err := m.GetNamedSnapshot(id)
		require.NoError(m.t, err)
		for _, entry := range expected.entries {
			key := namespace.GetEntryKey(entry)
			child, err := m.OpenTree(snapshot).GetChild(key)
			require.NoError(m.t, err)
			require.Equal(m.t, record.Encode(entry), record.Encode(child.Entry))
			preserved, err := m.ListPreservedFiles(key)
			require.NoError(m.t, err)
			isPreserved := slices.ContainsFunc(preserved, func(file PreservedFile) bool { return file.Generation == entry.Generation })
			require.True(m.t, isPreserved || m.getEntry(key.DirectoryID, key.Name).Generation == entry.Generation)
		}
	}
	for directoryID := uint64(100); directoryID < 109; directoryID++ {
		containing, err := m.ListContainingSnapshots(directoryID)
		require.NoError(m.t, err)
		for id, expected := range m.expected {
			isListed := slices.ContainsFunc(containing, func(snapshot *record.NamedSnapshot) bool { return snapshot.Id == id })
			require.Equal(m.t, slices.Contains(expected.directoryIDs, directoryID), isListed, "snapshot %d, directory %d", id, directoryID)
		}
	}
}

func (f fixture) countRows(tables ...byte) (rowCount int) {
	for _, table := range tables {
		require.NoError(f.t, scanTable(f.Index, table, func(*view, []byte, []byte) error { rowCount++; return nil }))
	}
	return rowCount
}

func TestNamedSnapshotsShowTheirStateAfterRandomChanges(t *testing.T) {
	for seed := range uint64(20) {
		store := memstore.New(time.Now)
		m := &snapshotModel{fixture: openFixture(t, kv.NewMemory(), store), random: rand.New(rand.NewPCG(seed, 0)), lastID: 1000}
		m.applyAndCheck(namespace.NewFormatVersionRecord())
		for range 120 {
			var records []*record.Record
			for range 1 + m.random.IntN(4) {
				records = append(records, m.generateRecords()...)
			}
			m.applyAndCheck(records...)
		}
		m.checkLookups()

		regrouped := newFixture(t)
		for batches := range slices.Chunk(m.batches, 1+int(seed)*3) {
			regrouped.applyBatches(batches...)
		}
		require.Equal(t, m.Digest(), regrouped.Digest(), "seed %d", seed)

		_, err := m.WriteSnapshot(t.Context(), StoredSnapshot{})
		require.NoError(t, err)
		m.fixture = openFixture(t, kv.NewMemory(), store)
		require.NoError(t, m.LoadSnapshot(t.Context()))
		m.applyAndCheck()
		for _, id := range slices.Sorted(maps.Keys(m.expected)) {
			m.applyAndCheck(newSnapshotRelease(id))
		}
		m.applyAndCheck(m.listPruningRecords(1 << 20)...)
		require.Zero(t, m.countRows(tablePreserved, tableSnapshotScopes, tableNamedSnapshots), "seed %d", seed)
	}
}

func TestNamedSnapshotListsADirectoryOfManyPages(t *testing.T) {
	f := newFixture(t)
	var saves, changes []*record.Record
	for number := range uint64(1000) {
		switch name := fmt.Sprintf("%04d", number); {
		case number < 300 || number >= 700 && number%3 == 0: // Created later.
			changes = append(changes, newSave(root, name, 1, number+1))
		case number < 600 || number%3 == 1:
			saves, changes = append(saves, newSave(root, name, 1, number+1)), append(changes, newDelete(root, name, 2))
		default:
			saves = append(saves, newSave(root, name, 1, number+1))
		}
	}
	f.applyRecords(append(saves, namespace.NewFormatVersionRecord(), newSnapshotCreation(7, root, "issued"))...)
	require.Zero(t, f.countRows(tablePreserved))
	expected := readTreeState(t, f.ListChildren, root)
	f.applyRecords(changes...)
	snapshot, err := f.GetNamedSnapshot(7)
	require.NoError(t, err)
	require.Equal(t, expected.children, readTreeState(t, f.OpenTree(snapshot).ListChildren, root).children)

	f.applyRecords(newSnapshotRelease(7))
	_, err = f.OpenTree(snapshot).ListChildren(root, "", 10)
	require.ErrorIs(t, err, ErrReleased)
}

func TestInvalidNamedSnapshotsAreSkipped(t *testing.T) {
	f := newFixture(t)
	f.applyRecords(newSnapshotCreation(1, root, "before format version 4"))
	f.applyRecords(namespace.NewFormatVersionRecord(), newMake(100, root, "removed"), newRemove(50, 100), newSnapshotRelease(2))
	f.applyRecords(newSnapshotCreation(2, root, "cancelled"), newSnapshotCreation(3, 100, "removed"), newSnapshotCreation(4, 101, "unknown"),
		newSnapshotCreation(5, root, "a/b"), newSnapshotCreation(6, root, "Issued"), newSnapshotCreation(7, root, "ISSUED"))
	digest := f.Digest()
	for _, key := range []string{"", "p", "j", "d\x00\x00\x00\x00\x00\x00\x00\x64"} {
		f.applyRecords(namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_PrunedKey{PrunedKey: []byte(key)}}))
	}
	require.Equal(t, digest, f.Digest())
	snapshots, err := f.ListNamedSnapshots()
	require.NoError(t, err)
	require.Len(t, snapshots, 1)
	require.Equal(t, "Issued", snapshots[0].Name)
}
