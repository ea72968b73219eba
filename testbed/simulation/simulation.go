// Package simulation runs the production journal, cache, index, feed, uploader and file system of
// several sites on simulated disks, clocks and networks. One seed decides the topology, the
// workload, the faults and the order of tasks, so a failure replays exactly.
//
// A run has three phases: clients work while faults occur, everything is repaired and must
// converge, and a new site reads the whole volume from the bucket.
package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/maintenance"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/testbed/simulation/scheduler"
	"sitefs/testbed/simulation/smbclient"
)

const (
	storePrefix = ".sitefs/"
	// maxRequestDelay bounds how late a request reaches the store.
	maxRequestDelay = 100 * time.Second
)

// Options selects a run.
type Options struct {
	Seed uint64
	// HasPairs gives the first office, and some others, two members.
	HasPairs bool
	// HasSMBClients replaces the workload by programs that use the SMB server through clients with caches.
	HasSMBClients bool
	// HasExtendedWorkload adds lock files to turns, and byte-range locks, named streams and deletes to SMB clients.
	// Without it no random number is drawn for those, so a seed keeps its schedule.
	HasExtendedWorkload bool
	// Trace, if not nil, receives the operations, the faults and the sites' logs.
	Trace io.Writer
}

// Result counts what a run did.
type Result struct {
	StepCount, SaveCount, ReadCount, FaultCount, ConflictCopyCount, TrimmedBatchCount   int64
	CollectedVersionCount, CollectedPackCount, CollectedTombstoneCount                  int64
	RetainedEditCount, RevocationCount, TagCount, OrderedChangeCount, HiddenUpdateCount int64
	// SplitCount counts the times that a member of a pair served without saves of its peer.
	TakeoverCount, SplitCount int64
	// CheckedReclaimCount counts the reclaimed handles whose answered writes were read back.
	CheckedReclaimCount int64
	// LockedTurnCount counts the turns under a lock file, and NoticedEditCount the replaced edits whose notice was required.
	LockedTurnCount, NoticedEditCount int64
	// The arrival probe counts its listings, and its opens of a version that is still arriving.
	ArrivalListingCount, StreamedOpenCount, PulledPackCount int64
	// ExcusedMixCount counts the mixed reads and versions that a known issue explains.
	ExcusedMixCount int64
	SMB             smbclient.Counts
}

// Add adds the counts of other.
func (r *Result) Add(other Result) {
	r.StepCount += other.StepCount
	r.TakeoverCount += other.TakeoverCount
	r.CheckedReclaimCount += other.CheckedReclaimCount
	r.LockedTurnCount += other.LockedTurnCount
	r.NoticedEditCount += other.NoticedEditCount
	r.ExcusedMixCount += other.ExcusedMixCount
	r.SMB.Add(other.SMB)
	r.SplitCount += other.SplitCount
	r.SaveCount += other.SaveCount
	r.ReadCount += other.ReadCount
	r.FaultCount += other.FaultCount
	r.TrimmedBatchCount += other.TrimmedBatchCount
	r.CollectedVersionCount += other.CollectedVersionCount
	r.CollectedPackCount += other.CollectedPackCount
	r.CollectedTombstoneCount += other.CollectedTombstoneCount
	r.ConflictCopyCount += other.ConflictCopyCount
	r.RetainedEditCount += other.RetainedEditCount
	r.RevocationCount += other.RevocationCount
	r.ArrivalListingCount += other.ArrivalListingCount
	r.StreamedOpenCount += other.StreamedOpenCount
	r.PulledPackCount += other.PulledPackCount
	r.TagCount += other.TagCount
	r.HiddenUpdateCount += other.HiddenUpdateCount
	r.OrderedChangeCount += other.OrderedChangeCount
}

type simulation struct {
	options   Options
	scheduler *scheduler.Scheduler
	random    *rand.Rand
	logger    *slog.Logger
	bucket    *memstore.Store
	model     *model
	result    Result
	// programs is nil without Options.HasSMBClients.
	programs *programModel

	gateways    []*gatewayMachine
	sequencers  []*sequencerMachine
	collectors  []*collectorMachine
	tuning      feed.Tuning
	maintenance maintenance.Config
	// requestFaultRate is the share of store requests that fail, are late or are duplicated.
	requestFaultRate float64
	// interruptionRate is the share of edits with an interruption, and of those with a lock file.
	interruptionRate float64
	// upgradeTime is when the last gateway counts as upgraded, or 0.
	upgradeTime time.Duration
	// handoffRetention is the collectors' retention period for handoff versions, or 0 for the default.
	handoffRetention time.Duration
	// afterPut, if not nil, runs after each put of a save at a fixed name, or at damagedBaseName.
	afterPut func()
	// afterOrderedPut, if not nil, runs after each put in orderedDirectory.
	afterOrderedPut func()
	// isSequencerPutLost, if not nil, selects puts of sequencers that never reach the store.
	isSequencerPutLost func(key string, body []byte) bool
	// isWorking is set during the first phase.
	isWorking bool
	isStopped bool
	// hasLostDisk is set once a gateway has returned with an old or empty disk.
	hasLostDisk, hasRestoredBackup bool
	hasFailedSync                  bool
}

// Run simulates one seed. The error describes the first violated promise.
func Run(options Options) (Result, error) {
	s := &simulation{options: options, scheduler: scheduler.New(options.Seed), model: newModel(), isWorking: true}
	s.random, s.logger = s.scheduler.Random, s.newLogger()
	s.bucket = memstore.New(func() time.Time { return scheduler.Epoch.Add(s.scheduler.Now()) })
	if err := s.createVolume(); err != nil {
		return Result{}, err
	}
	s.addMachines()
	runPhases := s.runSMBWorkload
	if !options.HasSMBClients {
		s.addCollectors()
		runPhases = func() error {
			s.runWorkload()
			return s.checkEnd()
		}
	}
	isFinished := false
	s.scheduler.NewProcess(0).Go(func() {
		if err := runPhases(); err != nil {
			s.scheduler.Fail(err)
		}
		isFinished = true
	})
	err := s.scheduler.Run(func() bool { return isFinished })
	s.result.StepCount = s.scheduler.StepCount()
	result := s.result
	s.stop()
	if err != nil {
		err = fmt.Errorf("seed %d: %w", options.Seed, err)
	}
	return result, err
}

func (s *simulation) addMachines() {
	s.requestFaultRate = drawElement(s, 0, 0.01, 0.01, 0.1)
	s.tuning = s.drawTuning()
	if s.drawChance(0.4) { // Snapshots and trimming happen within the run.
		s.maintenance = maintenance.Config{
			CheckInterval: 3 * time.Second, SnapshotBatchCount: 8, FeedRetention: time.Second, SnapshotRetention: drawElement(s, time.Second, time.Hour),
		}
	}
	for number := range drawElement(s, 0, 1, 2, 2) {
		sequencer := &sequencerMachine{machine: s.newMachine(fmt.Sprintf("sequencer%d", number+1), time.Millisecond)}
		s.sequencers = append(s.sequencers, sequencer)
		sequencer.start()
	}
	for number := range drawElement(s, 2, 2, 3, 3, 4) {
		siteName := fmt.Sprintf("site%d", number+1)
		if s.options.HasPairs && (number == 0 || s.drawChance(0.3)) {
			s.addPair(fmt.Sprintf("gateway%d", number+1), siteName)
			continue
		}
		if number > 0 && s.drawChance(0.03) && !s.options.HasPairs {
			siteName = "site1"
		}
		s.addGateway(fmt.Sprintf("gateway%d", number+1), siteName)
	}
}

func (s *simulation) newMachine(name string, linkDelay time.Duration) *machine {
	return &machine{simulation: s, name: name, linkDelay: linkDelay, clockOffset: drawElement(s, 0, 0, 24*time.Hour, -24*time.Hour, 2*time.Second)}
}

func (s *simulation) drawTuning() feed.Tuning {
	return feed.Tuning{
		DisableDelegation: s.drawChance(0.2), DisablePush: s.drawChance(0.3), DisableEarlyIntent: s.drawChance(0.3),
		DisableChains: s.drawChance(0.2), DisableCopies: s.drawChance(0.2), DisablePipelining: s.drawChance(0.2),
		DisableHedging: s.drawChance(0.3), DisableFloorLease: s.drawChance(0.3),
		HeartbeatInterval: drawElement(s, 500*time.Millisecond, time.Second),
		FenceDelay:        drawElement(s, 10*time.Second, time.Minute),
		FloorLease:        2 * time.Second,
		AppendsPerSecond:  int(s.options.Seed%2) * 1000, // Odd seeds pipeline their appends although the store is fast.
		SegmentBatchCount: drawElement[uint64](s, 4, 512),
	}
}

// stop ends every process, so that their tasks return.
func (s *simulation) stop() {
	s.options.Trace, s.isWorking, s.isStopped = nil, false, true
	for _, gateway := range s.gateways {
		gateway.process.kill(false)
		if gateway.pair != nil {
			gateway.pair.members[0].process.kill(false)
			gateway.pair.members[1].process.kill(false)
		}
	}
	for _, sequencer := range s.sequencers {
		sequencer.process.kill(false)
	}
	for _, collector := range s.collectors {
		if collector.process != nil {
			collector.process.kill(false)
		}
	}
	s.scheduler.Close()
}

func (s *simulation) newLogger() *slog.Logger {
	if s.options.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.options.Trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String(slog.TimeKey, fmt.Sprintf("%.3f", s.scheduler.Now().Seconds()))
			}
			return attribute
		},
	}))
}

// waitUntil polls condition and reports whether it held within timeout.
func (s *simulation) waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := s.scheduler.Now() + timeout; !condition(); s.scheduler.Sleep(250 * time.Millisecond) {
		if s.scheduler.Now() > deadline {
			return false
		}
	}
	return true
}

func (s *simulation) hasGateway(predicate func(*gatewayMachine) bool) bool {
	return slices.ContainsFunc(s.gateways, predicate)
}

func (s *simulation) fail(format string, arguments ...any) {
	s.scheduler.Fail(fmt.Errorf(format, arguments...))
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(max(maximum-minimum, 0))+1))
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}
