package cache

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/kv"
)

// loggedWorkload modifies a working copy at random, and describes each logged state by its index in states.
type loggedWorkload struct {
	site    *testSite
	random  *rand.Rand
	working *WorkingCopy
	// other supplies blobs that working did not write.
	other *WorkingCopy
	model []byte

	// mu guards changes of the fields below against the journal's background task, whose disk operations call the hook too.
	mu     sync.Mutex
	states [][]byte
	// answeredIndex is the last state that was flushed, and syncedIndex the last that was synced. Both start at -1.
	answeredIndex, syncedIndex int
	sealed                     []sealedState
}

func newLoggedWorkload(t *testing.T, seed uint64) *loggedWorkload {
	site := newTestSite(t, newTestStore(), Config{})
	site.endLifetime() // Prehashing would use the disk concurrently.
	l := &loggedWorkload{site: site, random: rand.New(rand.NewPCG(seed, 0)), working: site.NewWorkingCopy(nil), other: site.NewWorkingCopy(nil), answeredIndex: -1, syncedIndex: -1}
	l.working.prehasher.isRunning, l.other.prehasher.isRunning = true, true
	return l
}

func (l *loggedWorkload) modifyCopy() error {
	ctx, offset := l.site.t.Context(), l.random.IntN(len(l.model)+500)
	data := makeData(l.random.Uint64(), 1+l.random.IntN([]int{300, 3000, 20_000}[l.random.IntN(3)]))
	var err error
	switch l.random.IntN(10) {
	case 0:
		size := l.random.IntN(2) * offset
		if err = l.working.Truncate(ctx, int64(size)); err == nil {
			l.model = append(l.model, make([]byte, max(0, size-len(l.model)))...)[:size]
		}
		return err
	case 1:
		clear(data)
		err = l.working.ZeroRange(ctx, int64(offset), int64(len(data)))
	case 2:
		if err = l.other.WriteAt(ctx, data, int64(offset)); err == nil {
			err = l.working.CopyFromWorkingCopy(ctx, l.other, int64(offset), int64(len(data)))
		}
	default:
		err = l.working.WriteAt(ctx, data, int64(offset))
	}
	if err == nil {
		l.model = writeModel(l.model, data, offset)
	}
	return err
}

func (l *loggedWorkload) updateHistory(update func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	update()
}

func (l *loggedWorkload) runStep() {
	ctx, log := l.site.t.Context(), l.site.config.Journal
	switch l.random.IntN(10) {
	case 0:
		if errors.Join(log.Sync(ctx), l.working.syncLog()) == nil {
			l.updateHistory(func() { l.syncedIndex = l.answeredIndex })
		}
	case 1:
		_ = log.Sync(ctx) // Another file's save makes entries durable before their bytes.
	case 2:
		if content, err := l.working.Seal(ctx); err == nil && log.Sync(ctx) == nil {
			l.updateHistory(func() { l.sealed = append(l.sealed, sealedState{content, bytes.Clone(l.model)}) })
		}
	default:
		if l.modifyCopy() != nil {
			return
		}
		l.updateHistory(func() { l.states = append(l.states, bytes.Clone(l.model)) })
		if _, err := l.working.AppendToLog(ctx, []byte(strconv.Itoa(len(l.states)-1)), time.Now()); err == nil && log.Flush() == nil {
			l.updateHistory(func() { l.answeredIndex = len(l.states) - 1 })
		}
	}
}

// assertRecovery checks that disk has all sealed content, and exactly one of the states from minIndex on.
func (l *loggedWorkload) assertRecovery(disk *memdisk.Disk, minIndex int) {
	t := l.site.t
	site := openTestSite(t, l.site.store, l.site.config, disk, kv.NewMemory())
	for _, state := range l.sealed {
		site.assertContent(state.content, state.data)
	}
	site.FinishRecovery()
	copies := site.TakeRecoveredCopies()
	if len(copies) > 1 || len(copies) == 0 && minIndex >= 0 {
		t.Fatalf("recovered %d copies, expected one with state %d or later", len(copies), minIndex)
	}
	for _, recovered := range copies {
		if hasNoState := recovered.IsTruncated && recovered.Size() == 0 && minIndex < 0; !hasNoState {
			index, err := strconv.Atoi(string(recovered.Description))
			if requireNoError(t, err); index < minIndex {
				t.Fatalf("recovered state %d, expected at least %d", index, minIndex)
			}
			content := site.seal(recovered.WorkingCopy)
			site.restart(content).assertContent(content, l.states[index])
			site.Release(content)
		}
		recovered.Close()
	}
	site.maintain()
	if files, _ := site.blobFiles.List(); site.getJournalBytes() != 0 || len(files) > 0 {
		t.Fatalf("%d journal bytes and %d blob files remain, expected none", site.getJournalBytes(), len(files))
	}
}

func TestLoggedWritesSurviveAKillAndAPowerLossAtEveryOperation(t *testing.T) {
	for seed := range uint64(6) {
		l, lossSource := newLoggedWorkload(t, seed), rand.NewPCG(seed, 1)
		assertRecoveries := func(memdisk.Operation, string) error {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.assertRecovery(l.site.disk.Clone(), l.answeredIndex)
			l.assertRecovery(l.site.disk.CloneAfterPowerLoss(lossSource), l.syncedIndex)
			return nil
		}
		l.site.disk.SetHook(assertRecoveries)
		for range 60 {
			l.runStep()
			_ = assertRecoveries("", "")
		}
		requireNoError(t, l.site.config.Journal.Close())
	}
}

func TestLoggedWritesSurviveEveryFailedOperation(t *testing.T) {
	for index, operationCount := 1, 1; index <= operationCount; index++ {
		l, count := newLoggedWorkload(t, 1), 0
		l.site.disk.SetHook(func(memdisk.Operation, string) error {
			if count++; count == index {
				return syscall.EIO
			}
			return nil
		})
		for range 60 {
			l.runStep()
		}
		operationCount = max(operationCount, count)
		l.assertRecovery(l.site.disk.Clone(), l.answeredIndex)
		l.assertRecovery(l.site.disk.CloneAfterPowerLoss(rand.NewPCG(uint64(index), 0)), l.syncedIndex)
	}
}

func (s *testSite) writeAndLog(working *WorkingCopy, data []byte, offset int) {
	s.t.Helper()
	requireNoError(s.t, working.WriteAt(s.t.Context(), data, int64(offset)))
	_, err := working.AppendToLog(s.t.Context(), []byte("description"), time.Now())
	requireNoError(s.t, errors.Join(err, s.config.Journal.Flush()))
}

func (s *testSite) assertLoggedContent(expected []byte) {
	s.t.Helper()
	copies := s.TakeRecoveredCopies()
	if len(copies) != 1 || copies[0].IsTruncated {
		s.t.Fatalf("recovered copies are %+v, expected one that is not truncated", copies)
	}
	s.assertContent(s.seal(copies[0].WorkingCopy), expected)
}

func TestRunSyncsLoggedWritesWithoutBlockingTheWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, 60_000)
		go func() { _ = site.Run(t.Context()) }()
		time.Sleep(time.Second)
		working := site.NewWorkingCopy(nil)
		site.writeAndLog(working, data[:20_000], 0)
		time.Sleep(time.Second)
		site.restart().assertLoggedContent(data[:20_000])

		resumed, stalledCount := make(chan struct{}), atomic.Int64{}
		defer close(resumed)
		site.disk.SetHook(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationSync && strings.HasPrefix(name, "blobs/") {
				stalledCount.Add(1)
				<-resumed
			}
			return nil
		})
		site.writeAndLog(working, data[20_000:40_000], 20_000)
		time.Sleep(time.Second)
		site.writeAndLog(working, data[40_000:], 40_000) // synctest reports a deadlock if this waits.
		if stalledCount.Load() != 1 {
			t.Fatalf("%d syncs are stalled, expected 1", stalledCount.Load())
		}
	})
}

func TestLogOfAFileThatStaysOpenIsBounded(t *testing.T) {
	site := newTestSite(t, newTestStore(), Config{MaxJournalBytes: 500_000})
	working, model := site.NewWorkingCopy(nil), []byte(nil)
	for step := range 5000 {
		data, offset := makeData(uint64(step), 1000), step%7*900
		site.writeAndLog(working, data, offset)
		if model = writeModel(model, data, offset); step%50 == 49 {
			requireNoError(t, working.syncLog())
			site.maintain()
			assertAtMost(t, "live records", site.config.Journal.GetLiveRecordCount(), 2*minCheckpointEntryCount)
		}
	}
	site.restart().assertLoggedContent(model)
}

func TestLoggedWriteCostsOneMoreDiskWriteAndNoSecondCopy(t *testing.T) {
	for _, writeBytes := range []int{1500, 20_000} {
		site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, writeBytes)
		working, writeCount := site.NewWorkingCopy(nil), atomic.Int64{}
		requireNoError(t, working.WriteAt(t.Context(), data, 0))
		site.disk.SetHook(func(operation memdisk.Operation, _ string) error {
			if operation != memdisk.OperationRead && operation != memdisk.OperationOpen {
				writeCount.Add(1)
			}
			return nil
		})
		site.writeAndLog(working, nil, 0)
		assertAtMost(t, "disk operations of a log entry", writeCount.Load(), 1)
		site.seal(working)
		copyCount := 0
		for _, name := range site.disk.FileNames() {
			file, err := site.disk.Open(name)
			requireNoError(t, err)
			content := make([]byte, 1<<20)
			count, _ := file.ReadAt(content, 0)
			copyCount += bytes.Count(content[:count], data)
		}
		if copyCount != 1 {
			t.Fatalf("the disk has %d copies of %d written bytes, expected 1", copyCount, writeBytes)
		}
	}
}

func TestSuspendedLogIsRecoveredOnlyAfterAnotherWrite(t *testing.T) {
	for _, writeCount := range []int{1, 2 * minCheckpointEntryCount} {
		site := newTestSite(t, newTestStore(), Config{})
		working, model := site.NewWorkingCopy(nil), []byte(nil)
		for index := range writeCount {
			site.writeAndLog(working, []byte("page"), 10*index)
			model = writeModel(model, []byte("page"), 10*index)
		}
		working.SuspendLog()
		site.maintain()
		if copies := site.restart().TakeRecoveredCopies(); len(copies) > 0 {
			t.Fatalf("recovered %d copies after %d writes, expected none", len(copies), writeCount)
		}
		site.writeAndLog(working, []byte("next"), 2)
		requireNoError(t, working.syncLog())
		site.maintain()
		site.restart().assertLoggedContent(writeModel(model, []byte("next"), 2))
	}
}

func TestLogReleasesTheBytesThatAreStored(t *testing.T) {
	site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, 100_000)
	working := site.NewWorkingCopy(nil)
	site.writeAndLog(working, data, 0)
	site.upload(site.seal(working), nil)
	requireNoError(t, errors.Join(site.tasks.Wait(), working.syncLog()))
	site.maintain()
	assertAtMost(t, "journal bytes", site.getJournalBytes(), 1000)
	site.restart().assertLoggedContent(data)
}
