package index

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

func TestRaces(t *testing.T) {
	restricted, unmerged, informed := newMake(3, root, "A"), newMake(3, root, "A"), newSave(root, "f", 1, 8)
	restricted.GetDirectoryOperation().Metadata = &record.Metadata{SecurityDescriptor: []byte("restricted")}
	unmerged.GetDirectoryOperation().NeverMerge = true
	informed.GetOutcome().ParentSaveId = 7
	void := newMake(3, root, "A")
	void.GetDirectoryOperation().OperationId = 9
	type records = []*record.Record
	a, b := newMake(2, root, "a"), newMake(3, root, "b")
	for _, test := range []struct {
		name        string
		records     records
		expected    string
		reportCount int
	}{
		{"older generation", records{newSave(root, "f", 2, 8), newSave(root, "F", 1, 7)}, "f=8", 0},
		{"delete and create", records{newSave(root, "f", 1, 7), newDelete(root, "f", 2), newSave(root, "F", 3, 8)}, "F=8", 0},
		{"makes merge", records{a, newMake(3, root, "A")}, "a/", 0},
		{"late duplicate of a void make", records{a, void, newMove(10, 0, 2, root, "x"), void}, "x/", 0},
		{"makes with different security", records{a, restricted}, "a/,A (conflict oslo)/", 0},
		{"make that never merges", records{a, unmerged, unmerged}, "a/,A (conflict oslo)/", 0},
		{"make on a file", records{newSave(root, "a", 1, 7), a}, "a=7,a (conflict oslo)/", 0},
		{"save on a directory", records{a, newSave(2, "f", 1, 6), newSave(root, "a", 1, 7)}, "a=7,a (conflict oslo)/,a (conflict oslo)/f=6", 0},
		{"tombstone on a directory", records{a, newDelete(root, "a", 1)}, "a/", 0},
		{"move and save inside", records{a, newMove(10, 0, 2, root, "A"), newSave(2, "f", 1, 7)}, "A/,A/f=7", 0},
		{"two moves", records{a, newMove(10, 0, 2, root, "x"), newMove(11, 0, 2, root, "y")}, "x/", 1},
		{"replayed moves", records{a, newMove(10, 0, 2, root, "x"), newMove(11, 10, 2, root, "y"), newMove(10, 0, 2, root, "x")}, "y/", 0},
		{"cycle", records{a, b, newMove(10, 0, 2, 3, "a"), newMove(11, 0, 3, 2, "b")}, "b/,b/a/", 1},
		{"move onto a taken name", records{a, b, newMove(10, 0, 2, root, "b")}, "b/,b (conflict oslo)/", 0},
		{"save before remove", records{a, newSave(2, "f", 1, 7), newRemove(10, 2)}, "a/,a/f=7", 0},
		{"remove after delete", records{a, newSave(2, "f", 1, 7), newDelete(2, "f", 2), newRemove(10, 2)}, "", 0},
		{"save after remove", records{a, newMake(3, 2, "b"), newRemove(10, 3), newRemove(11, 2), newSave(3, "f", 1, 7)}, "a/,a/b/,a/b/f=7", 0},
		{"revival on a taken name", records{a, newRemove(10, 2), newMake(3, root, "a"), newSave(2, "f", 1, 7)}, "a/,a (conflict oslo)/,a (conflict oslo)/f=7", 0},
		{"replayed remove", records{a, newRemove(10, 2), newSave(2, "f", 1, 7), newDelete(2, "f", 2), newRemove(10, 2)}, "a/", 0},
		{"unknown directory", records{newSave(9, "f", 1, 7)}, "recovered 0000000000000009/,recovered 0000000000000009/f=7", 0},
		{"invalid records", records{{}, nil, newSave(root, "a/b", 1, 7), newMake(2, 9, "a"), newRemove(10, root), newSave(root, "f", 1, 7)}, "f=7", 0},
		{"adoption after a save", records{newSave(root, "f", 1, 8), newAdoption(root, "f", 7), newAdoption(root, "f", 7)}, "f=8,f (conflict import)=7", 0},
		{"save that missed an adoption", records{newAdoption(root, "f", 7), newSave(root, "f", 1, 8)}, "f=8,f (conflict import)=7", 0},
		{"save over an adoption", records{newAdoption(root, "f", 7), informed, newAdoption(root, "f", 7)}, "f=8", 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			together, singly := newFixture(t), newFixture(t)
			together.applyRecords(test.records...)
			for _, change := range test.records {
				singly.applyRecords(change)
				singly.listTree(root, "") // Fills the caches.
			}
			for _, f := range []fixture{together, singly} {
				require.Equal(t, test.expected, strings.Join(f.listTree(root, ""), ","))
				reports, err := f.ListReports()
				require.NoError(t, err)
				require.Len(t, reports, test.reportCount)
			}
		})
	}
}

func TestMetadataSurvivesFencesAndSaves(t *testing.T) {
	f := newFixture(t)
	metadata := &record.Metadata{WriteTime: 5, Attributes: 1, AttributesStamp: 9, SecurityDescriptor: []byte("acl"), SecurityStamp: 9}
	f.applyRecords(newSave(root, "f", 1, 7), &record.Record{Kind: &record.Record_MetadataChange{
		MetadataChange: &record.MetadataChange{DirectoryId: root, Name: "F", SaveId: 7, Metadata: metadata},
	}})
	f.applyRecords(newSave(root, "f", 2, 7))
	entry := f.getEntry(root, "f")
	require.Equal(t, []any{"F", uint64(1), "etag2"}, []any{entry.Version.Name, entry.Sequence, entry.Etag})
	require.True(t, proto.Equal(metadata, entry.Version.Metadata))

	f.applyRecords(newSave(root, "f", 3, 8))
	expected := proto.CloneOf(metadata)
	expected.WriteTime = 0
	require.True(t, proto.Equal(expected, f.getEntry(root, "f").Version.Metadata))
}

func TestIntentsCloseWithAHigherGeneration(t *testing.T) {
	f := newFixture(t)
	f.applyRecords(newIntent(root, "closed", 0), newSave(root, "closed", 1, 7), newIntent(root, "closed", 0),
		newIntent(root, "open", 1), newIntent(root, "open", 0), newSave(root, "open", 1, 8))
	intents, err := f.ListOpenIntents()
	require.NoError(t, err)
	require.Len(t, intents, 1)
	require.Equal(t, "open", intents[0].Name)
}

func TestSubmissionsApplyOnceAndWritersAreBounded(t *testing.T) {
	f := newFixture(t)
	batch := &record.Batch{Sequence: 1}
	for position, number := range []uint64{2, 1, 1, 3, 2} {
		records := []*record.Record{newSave(root, fmt.Sprint(position), 1, number)}
		batch.Submissions = append(batch.Submissions, &record.Submission{WriterId: 1, Number: number, Site: "oslo", Records: records})
	}
	for writerID := range uint64(maxWritersPerSite + 1) {
		batch.Submissions = append(batch.Submissions, &record.Submission{WriterId: 2 + writerID, Number: 1, Site: "rome"})
	}
	f.applyBatches(batch)
	require.Equal(t, []string{"1=1", "4=2"}, f.listTree(root, ""))
	require.Equal(t, []uint64{2, 0, 1}, []uint64{f.LastApplied(1), f.LastApplied(2), f.LastApplied(3)})
}

func TestUpdateIsDurableBeforeItIsVisible(t *testing.T) {
	database := kv.NewMemory()
	f := openFixture(t, database, nil)
	update, err := f.Prepare([]*record.Batch{newBatch(1, newSave(root, "f", 1, 7), newSave(root, "f", 2, 8))}, nil)
	require.NoError(t, err)
	require.Nil(t, f.getEntry(root, "f"))
	require.Len(t, update.Entries, 1)
	require.Nil(t, update.Entries[0].Old)
	database.Crash()
	require.NotNil(t, openFixture(t, database, nil).getEntry(root, "f"))
	update.Publish()
	require.True(t, proto.Equal(update.Entries[0].New, f.getEntry(root, "f")))

	_, err = f.Prepare([]*record.Batch{newBatch(3)}, nil)
	require.ErrorContains(t, err, "expected 2")
	_, err = f.Prepare([]*record.Batch{newBatch(2, &record.Record{Kind: &record.Record_FormatVersion{FormatVersion: namespace.FormatVersion + 1}})}, nil)
	require.ErrorIs(t, err, record.ErrNewerFormat)
}

func generateBatches(seed uint64, count int) (batches []*record.Batch) {
	random := rand.New(rand.NewPCG(seed, 0))
	for sequence := uint64(1); len(batches) < count; sequence++ {
		id, parentID, name := 1+random.Uint64N(12), 1+random.Uint64N(12), string(rune('a'+random.IntN(4)))
		save := newSave(id, name, sequence, sequence)
		save.GetOutcome().Version.Metadata.SecurityDescriptor = []byte{byte(random.IntN(3))}
		save.GetOutcome().Version.ConflictOf = strings.Repeat("x", random.IntN(2))
		choices := []*record.Record{
			save, newDelete(id, name, sequence), newDelete(id, name, sequence), newIntent(id, name, sequence), newAdoption(id, name, sequence),
			newMake(id, parentID, name), newMove(sequence, 0, id, parentID, name), newRemove(sequence, id),
		}
		batches = append(batches, newBatch(sequence, choices[random.IntN(len(choices))]))
	}
	return batches
}

func TestRandomFeedsHideNothingAndGroupingChangesNothing(t *testing.T) {
	for seed := range uint64(30) {
		batches := generateBatches(seed, 500)
		together, singly := newFixture(t), newFixture(t)
		together.applyBatches(batches[:100]...)
		for number := range 2 * parallelGroupSize { // Enough names for the parallel path.
			batches = append(batches, newBatch(uint64(len(batches)+1), newSave(uint64(1+number%15), fmt.Sprint(number), 1, 1)))
		}
		together.applyBatches(batches[100:]...)
		for _, batch := range batches {
			singly.applyBatches(batch)
		}
		tree := singly.listTree(root, "")
		require.Equal(t, tree, together.listTree(root, ""))
		require.Equal(t, singly.Digest(), together.Digest())
		digest, err := together.computeDigest(t.Context(), firstSlot, nil)
		require.NoError(t, err)
		require.Equal(t, singly.Digest(), digest)

		children, err := listTable(singly.Index, tableChildren, func(_ *view, _, _ []byte) (int, error) { return 0, nil })
		require.NoError(t, err)
		require.Len(t, tree, len(children), "seed %d: every live row must be reachable from the root", seed)
		copies, err := singly.ListConflictCopies()
		require.NoError(t, err)
		for _, entry := range copies {
			require.True(t, namespace.IsLive(entry.Version) && entry.Version.ConflictOf != "")
		}
	}
}

// Sites with different releases compare digests, so a failure here means that namespace.FormatVersion must change.
func TestDigestIsFrozen(t *testing.T) {
	f := newFixture(t)
	f.applyBatches(generateBatches(1, 300)...)
	require.Equal(t, "e117be116c0f8ea1", fmt.Sprintf("%x", f.Digest()[:8]))
}

// Large updates read their rows in parallel, and learn from a set in memory which parents are live.
func TestLargeUpdatesGiveTheDigestOfSmallOnes(t *testing.T) {
	const directoryCount, recordsPerBatch, batchesPerUpdate = 400, 100, 15
	synctest.Test(t, func(t *testing.T) {
		random, large, small := rand.New(rand.NewPCG(1, 2)), newFixture(t), newFixture(t)
		large.config.minParentReadCount = 1
		drawRecord := func(number uint64) *record.Record {
			id, name := 2+random.Uint64N(directoryCount), fmt.Sprint("f", random.IntN(2))
			switch kind := random.IntN(10); {
			case number <= directoryCount-10: // The other IDs are unknown at first.
				return newMake(1+number, root, fmt.Sprint("d", number))
			case kind < 2:
				save := newSave(id, name, number, number)
				save.GetOutcome().Version.Metadata.SecurityDescriptor = fmt.Append(nil, random.Uint64N(number/10))
				return save
			case kind < 6:
				return newDelete(id, name, number)
			case kind < 7:
				return newIntent(id, name, number)
			default:
				return newRemove(number, id)
			}
		}
		for number := uint64(0); number < 10*batchesPerUpdate*recordsPerBatch; {
			var batches []*record.Batch
			for range batchesPerUpdate {
				var records []*record.Record
				for range recordsPerBatch {
					number++
					records = append(records, drawRecord(number))
				}
				small.applyRecords(records...)
				batches = append(batches, newBatch(small.Position(), records...))
			}
			large.applyBatches(batches...)
			synctest.Wait() // For the scan of the directories.
			require.Equal(t, small.Digest(), large.Digest())
			stored, err := readIntentRows(large.config.KV, large.published.Load().slot)
			require.NoError(t, err)
			require.NotEmpty(t, stored)
			require.Equal(t, stored, large.published.Load().intents)
		}
		require.NotEmpty(t, large.published.Load().liveDirectories.sortedIDs.Load())
		require.NotEmpty(t, large.published.Load().liveDirectories.removedIDs)
		large.applyRecords(newSave(root, "small update", 1, 1))
		require.Nil(t, large.published.Load().liveDirectories.sortedIDs.Load())
	})
}
