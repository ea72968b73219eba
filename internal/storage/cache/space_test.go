package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestFitsShare(t *testing.T) {
	for name, test := range map[string]struct {
		used, own, size int64
		expected        bool
	}{
		"alone, at the limit":          {800, 800, 100, true},
		"alone, beyond the limit":      {800, 800, 101, false},
		"beside a writer at its limit": {900, 0, 90, true},
		"the reserve has a reserve":    {900, 0, 91, false},
		"overfull":                     {1100, 0, 1, false},
		"own use is overestimated":     {10, 2000, 1, true},
	} {
		assert.Equal(t, test.expected, fitsShare(1000, test.used, test.own, test.size, 90), name)
	}
}

func (s *testSite) trySave(user string, data []byte) (*record.Content, error) {
	working := s.NewWorkingCopy(nil)
	defer working.Close()
	working.SetWriter(Writer{User: user})
	if err := working.WriteAt(s.t.Context(), data, 0); err != nil {
		return nil, err
	}
	return working.Seal(s.t.Context())
}

func TestWriterThatFillsTheJournalDelaysNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		config    Config
		diskBytes int64
		fileBytes int
	}{
		"bytes":       {Config{MaxJournalBytes: 1 << 20}, 1 << 40, 10_000},
		"small files": {Config{MaxJournalBytes: 1 << 20}, 1 << 40, 1000},
		"records":     {Config{MaxJournalRecords: 200}, 1 << 40, 10},
		"disk":        {Config{}, 1 << 20, 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site := newTestSite(t, newTestStore(), test.config)
				site.disk.SetCapacity(test.diskBytes)
				var pending []*record.Content
				for refusedCount := 0; refusedCount < 10*max(1, len(pending)); {
					content, err := site.trySave("copier", makeData(1, test.fileBytes))
					if err == nil {
						pending = append(pending, content)
						continue
					}
					require.ErrorIs(t, err, ErrJournalFull)
					refusedCount++
					site.store.isUnreachable.Store(true) // The other attempts fail without a wait.
				}
				site.store.isUnreachable.Store(false)
				startTime := time.Now()
				content, err := site.trySave("architect", makeData(2, 50_000))
				require.NoError(t, err)
				require.Zero(t, time.Since(startTime))
				for _, content := range append(pending, content) {
					site.Release(content)
				}
				require.NoError(t, site.tasks.Wait())
				require.Empty(t, site.accounts)
			})
		})
	}
}

func TestFlushedLogKeepsFewRecords(t *testing.T) {
	site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, 1_000_000)
	working := site.NewWorkingCopy(nil)
	var last *record.Content
	for offset := 0; offset < len(data); offset += 100 {
		require.NoError(t, working.WriteAt(t.Context(), data[offset:offset+100], int64(offset)))
		next := site.seal(working)
		site.Release(last)
		last = next
		require.LessOrEqual(t, site.config.Journal.GetLiveRecordCount(), int64(maxPayloadBlobs+10))
	}
	site.restart(last).assertContent(last, data)
}

func TestDatabaseCommitsWriteShortRecords(t *testing.T) {
	const commitCount, pagesPerCommit, pageBytes = 2000, 4, 16
	site, random := newTestSite(t, newTestStore(), Config{}), rand.New(rand.NewPCG(1, 2))
	model := makeData(1, 500_000)
	working := site.NewWorkingCopy(site.publish(model))
	var last *record.Content
	recordedExtentCount := 0
	for commitIndex := range commitCount {
		for range pagesPerCommit {
			page, offset := makeData(random.Uint64(), pageBytes), random.IntN(len(model)+100)
			require.NoError(t, working.WriteAt(t.Context(), page, int64(offset)))
			model = writeModel(model, page, offset)
		}
		if commitIndex%10 == 0 {
			size := len(model) + random.IntN(2000) - 1000
			require.NoError(t, working.Truncate(t.Context(), int64(size)))
			model = append(model, make([]byte, 1000)...)[:size]
		}
		next := site.seal(working)
		site.Release(last)
		last = next
		recordedExtentCount += site.contents[last.LocalId].record.extentCount
		if commitIndex%97 == 0 { // The second restart finds only the records that the first has kept.
			restarted := site.restart(last)
			restarted.maintain()
			restarted.restart(last).assertContent(last, model)
		}
	}
	require.Less(t, recordedExtentCount/commitCount, len(working.extents)/100)
	require.LessOrEqual(t, site.config.Journal.GetLiveRecordCount(), int64(maxPayloadBlobs+20))
	working.Close()
	site.Release(last)
	require.Zero(t, site.config.Journal.GetLiveRecordCount())
}

func TestOpenLogGrowsToTenTimesTheJournal(t *testing.T) {
	const journalBytes, stepBytes = 80_000, 5000
	site, data := newTestSite(t, newTestStore(), Config{MaxJournalBytes: journalBytes}), makeData(1, 10*journalBytes)
	working := site.NewWorkingCopy(nil)
	for step := range slices.Chunk(data, stepBytes) {
		require.NoError(t, working.WriteAt(t.Context(), step[:stepBytes/2], working.Size()))
		content := site.seal(working)
		require.NoError(t, working.WriteAt(t.Context(), step[stepBytes/2:], working.Size()))
		site.upload(content, nil)
		require.NoError(t, site.tasks.Wait())
	}
	last := site.seal(working)
	site.restart(last).assertContent(last, data)
}

func TestScatteredWritesAreRefusedAtTheExtentLimit(t *testing.T) {
	const recordCount = 100
	site := newTestSite(t, newTestStore(), Config{MaxJournalRecords: recordCount})
	working := site.NewWorkingCopy(nil)
	var err error
	for offset := int64(0); err == nil; offset += 2 {
		require.Less(t, offset, int64(recordCount*extentsPerRecord))
		err = working.WriteAt(t.Context(), []byte{1}, offset)
	}
	require.ErrorIs(t, err, ErrJournalFull)
	fragmented := site.seal(working)
	ordinary, err := site.trySave("architect", makeData(2, 50_000))
	require.NoError(t, err)
	working.Close()
	site.Release(fragmented)
	site.Release(ordinary)
	require.NoError(t, site.tasks.Wait())
	require.Zero(t, site.extentCount.Load())
}
