package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

const root = namespace.RootID

type fixture struct {
	Follower
	t *testing.T
}

func openFixture(t *testing.T, database kv.Store, store objectstore.Store) fixture {
	opened, err := Open(Config{Runtime: platform.System{}, KV: database, Store: store, ShardBytes: 512, DerivesDirectoryTimes: true})
	require.NoError(t, err)
	return fixture{Follower{opened}, t}
}

func newFixture(t *testing.T) fixture { return openFixture(t, kv.NewMemory(), memstore.New(time.Now)) }

func newBatch(sequence uint64, records ...*record.Record) *record.Batch {
	return &record.Batch{Sequence: sequence, Submissions: []*record.Submission{{Site: "oslo", Records: records}}}
}

func (f fixture) applyBatches(batches ...*record.Batch) {
	require.NoError(f.t, f.ApplyBatches(f.t.Context(), batches, fmt.Append(nil, batches[len(batches)-1].Sequence)))
}

func (f fixture) applyRecords(records ...*record.Record) {
	f.applyBatches(newBatch(f.Position()+1, records...))
}

func (f fixture) getEntry(directoryID uint64, name string) *record.Entry {
	entry, err := f.GetEntry(namespace.NewKey(directoryID, name))
	require.NoError(f.t, err)
	return entry
}

// listTree returns "path/" for each directory and "path=save ID" for each file, reading in small pages.
func (f fixture) listTree(directoryID uint64, prefix string) (paths []string) {
	for after := ""; ; {
		children, err := f.ListChildren(directoryID, after, 2)
		require.NoError(f.t, err)
		if len(children) == 0 {
			return paths
		}
		for _, child := range children {
			if after = child.FoldedName; child.Entry != nil {
				paths = append(paths, fmt.Sprintf("%s%s=%d", prefix, child.Entry.Version.Name, child.Entry.Version.SaveId))
				continue
			}
			directory, err := f.GetSubdirectory(namespace.NewKey(directoryID, child.Directory.Name))
			require.NoError(f.t, err)
			require.Equal(f.t, child.Directory.Id, directory.GetId())
			require.Equal(f.t, directoryID, directory.ParentId)
			path := prefix + directory.Name + "/"
			paths = append(append(paths, path), f.listTree(directory.Id, path)...)
		}
	}
}

func newSave(directoryID uint64, name string, generation, saveID uint64) *record.Record {
	return &record.Record{Kind: &record.Record_Outcome{Outcome: &record.Entry{
		DirectoryId: directoryID, Generation: generation, Etag: fmt.Sprint("etag", generation),
		Version: &record.Version{SaveId: saveID, Name: name, Metadata: &record.Metadata{}, Content: &record.Content{Size: 1}},
	}}}
}

func newDelete(directoryID uint64, name string, generation uint64) *record.Record {
	return &record.Record{Kind: &record.Record_Outcome{Outcome: &record.Entry{
		DirectoryId: directoryID, Generation: generation, Version: &record.Version{SaveId: 1000 + generation, Name: name, IsTombstone: true},
	}}}
}

func newAdoption(directoryID uint64, name string, saveID uint64) *record.Record {
	entry := newSave(directoryID, name, 0, saveID).GetOutcome()
	entry.Version.Site, entry.Version.Content.Location = "import", &record.Location{Key: name, VersionId: fmt.Sprint(saveID), IsAdopted: true}
	return &record.Record{Kind: &record.Record_Adoption{Adoption: entry}}
}

func newIntent(directoryID uint64, name string, baseGeneration uint64) *record.Record {
	return &record.Record{Kind: &record.Record_Intent{Intent: &record.Intent{DirectoryId: directoryID, Name: name, BaseGeneration: baseGeneration}}}
}

func wrapOperation(operation *record.DirectoryOperation) *record.Record {
	return &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: operation}}
}

func newMake(id, parentID uint64, name string) *record.Record {
	return wrapOperation(&record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: id, ParentId: parentID, Name: name})
}

func newMove(operationID, previousMoveID, id, parentID uint64, name string) *record.Record {
	return wrapOperation(&record.DirectoryOperation{
		Kind: record.DirectoryOperation_KIND_MOVE, OperationId: operationID, PreviousMoveId: previousMoveID, DirectoryId: id, ParentId: parentID, Name: name,
	})
}

func newRemove(operationID, id uint64) *record.Record {
	return wrapOperation(&record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_REMOVE, OperationId: operationID, DirectoryId: id})
}
