package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/collector"
)

const (
	maxResumeAge = 2 * time.Second
	minPackAge   = 2 * maxResumeAge
	// finalCollectionTimeout covers a run that waits twice for a disk that never answers.
	finalCollectionTimeout = 5 * time.Minute
)

// collectorMachine runs the garbage collector again and again, with a retention of seconds.
type collectorMachine struct {
	*machine
	retention time.Duration
	workspace *kv.Memory
	isRunning bool
}

// addCollectors gives some seeds one collector, and a few seeds two that compete.
func (s *simulation) addCollectors() {
	s.handoffRetention = drawElement(s, 0, 0, time.Millisecond)
	for number := range drawElement(s, 0, 0, 0, 1, 1, 2) {
		m := &collectorMachine{machine: s.newMachine(fmt.Sprintf("collector%d", number+1), 5*time.Millisecond), workspace: kv.NewMemory()}
		// A collector whose clock is behind deletes nothing.
		m.clockOffset, m.retention = max(0, m.clockOffset), drawElement(s, time.Millisecond, time.Second, 10*time.Second)
		s.collectors = append(s.collectors, m)
		s.scheduler.NewProcess(0).Go(m.runWithFaults)
	}
}

func (m *collectorMachine) runWithFaults() {
	for m.scheduler.Sleep(m.drawDuration(0, 8*time.Second)); m.isWorking; m.scheduler.Sleep(m.drawDuration(0, 8*time.Second)) {
		m.start()
		if m.drawChance(0.3) {
			m.scheduler.Sleep(m.drawDuration(0, 6*time.Second))
			if m.isWorking && m.isRunning {
				injectFault(m.machine, m, drawElement(m.simulation, collectorFaults...))
			}
		}
		m.waitUntil(time.Hour, func() bool { return m.isStopped || !m.isRunning && !m.isFaulted })
	}
}

var collectorFaults = []fault[*collectorMachine]{
	{"partition", func(m *collectorMachine) func() { return m.partition() }},
	{"pause", func(m *collectorMachine) func() { return m.pause() }},
	{"crash", func(m *collectorMachine) func() {
		m.process.kill(m.drawChance(0.5))
		m.isRunning, m.workspace = false, m.workspace.Clone()
		m.workspace.Crash()
		return func() {}
	}},
}

func (m *collectorMachine) start() {
	started, workspace := m.startProcess(), m.workspace
	m.isRunning = true
	started.Go(func() {
		err := m.collect(started, workspace)
		if started.isDead {
			return
		}
		m.trace("collection ended: %v", err)
		if err != nil && !errors.Is(err, collector.ErrNotAcknowledged) && !errors.Is(err, collector.ErrSuperseded) {
			m.fail("%s failed: %v", m.name, err)
		}
		started.kill(true)
		m.isRunning = false
	})
}

func (m *collectorMachine) collect(owner *process, workspace kv.Store) error {
	store := objectstore.WithPrefix(storeClient{owner}, storePrefix)
	state, err := index.Open(index.Config{Runtime: owner, KV: kv.NewMemory(), Store: store, Logger: owner.logger})
	if err != nil {
		return err
	}
	feedConfig := feed.ClientConfig{
		Runtime: owner, Store: store, Site: collector.Site, State: index.Follower{Index: state}, Index: state, Logger: owner.logger, Tuning: m.tuning,
	}
	for _, sequencer := range m.sequencers {
		feedConfig.Sequencers = append(feedConfig.Sequencers, dialer{owner, sequencer})
	}
	config := collector.Config{
		Runtime: owner, Logger: owner.logger, Store: store, Index: state, Feed: feed.NewClient(feedConfig), KV: workspace,
		Retention: m.retention, HandoffRetention: m.handoffRetention,
		WaitTimeout: 15 * time.Second, MinPackAge: minPackAge, SnapshotRetention: m.maintenance.SnapshotRetention, Concurrency: 4,
	}
	// Two gateways with one site name rely on the timeout being longer than any outage.
	if !m.hasGateway(func(g *gatewayMachine) bool { return g != m.gateways[0] && g.siteName == m.gateways[0].siteName }) {
		config.ReplacedDiskTimeout = time.Second
	}
	ctx, cancel := owner.WithCancel(owner.ctx)
	defer cancel()
	var runErr error
	err = platform.RunTasks(ctx, owner, config.Feed.Run, func(ctx context.Context) error {
		defer cancel()
		if runErr = config.Feed.WaitCaughtUp(ctx); runErr == nil {
			run := collector.New(config)
			runErr = run.Run(ctx)
			m.result.CollectedTombstoneCount += run.Progress().TombstoneCount
		}
		return nil
	})
	return errors.Join(err, runErr)
}

func (s *simulation) areCollectorsIdle() bool {
	return !slices.ContainsFunc(s.collectors, func(m *collectorMachine) bool { return m.isRunning || m.isFaulted })
}

// collectFinally runs one collection without faults, so that the final check reads what it leaves.
func (s *simulation) collectFinally() error {
	if len(s.collectors) > 0 && s.waitUntil(finalCollectionTimeout, s.areCollectorsIdle) {
		s.collectors[0].start()
	}
	if !s.waitUntil(finalCollectionTimeout, s.areCollectorsIdle) {
		return fmt.Errorf("a collector is still running after %v", finalCollectionTimeout)
	}
	return nil
}

// checkCollectedReports checks that no save lost its content, which only an old disk may cause.
func (s *simulation) checkCollectedReports() error {
	reports, err := s.gateways[0].site.Index.ListReports()
	for _, report := range reports {
		// After a failed sync the journal may rightly report an unreadable range that names no save.
		if report.Kind == record.Report_KIND_DAMAGED_SAVE && !s.hasLostDisk && (report.Name != "" || !s.hasFailedSync) {
			return fmt.Errorf("P1: a save of %q was dropped: %s", report.Name, report.Detail)
		}
		if location := report.Version.GetContent().GetLocation(); location != nil && !s.hasLostDisk && !s.isStored(location.Key, location.VersionId) {
			return fmt.Errorf("%s, which the %v report on %q keeps, was deleted", location.Key, report.Kind, report.Name)
		}
	}
	return err
}

func (s *simulation) isStored(key, versionID string) bool {
	_, err := s.bucket.Get(context.Background(), storePrefix+key, objectstore.GetOptions{VersionID: versionID, Length: 1})
	return err == nil
}

// checkPacks checks that a stored entry object names only packs that exist.
func (s *simulation) checkPacks(header *record.EntryHeader) {
	for _, manifest := range header.Manifests {
		for _, chunk := range manifest.Chunks {
			if len(chunk.PackId) > 0 && !s.isStored(record.FormatPackKey(chunk.PackId), "") {
				s.fail("P1: generation %d of %q names the deleted pack %x", header.Generation, header.Path, chunk.PackId)
			}
		}
	}
}

// deleteVersion deletes from the bucket, and checks that no current entry or named pack goes.
func (m *machine) deleteVersion(key, versionID string) error {
	ctx := context.Background()
	isEntry, isPack := strings.HasPrefix(key, storePrefix+record.EntryPrefix), strings.HasPrefix(key, storePrefix+record.PackPrefix)
	if !isEntry && !isPack || !m.isStored(key[len(storePrefix):], versionID) {
		return m.bucket.Delete(ctx, key, versionID)
	}
	m.trace("deleted %s version %s", key, versionID)
	if isEntry {
		if head, _ := m.bucket.Get(ctx, key, objectstore.GetOptions{}); head.VersionID == versionID {
			m.fail("P1: %s deleted the current version of %s", m.name, key)
		}
		m.result.CollectedVersionCount++
		m.observeCollectedVersion(key, versionID)
		return m.bucket.Delete(ctx, key, versionID)
	}
	m.result.CollectedPackCount++
	return errors.Join(m.bucket.Delete(ctx, key, versionID), objectstore.VisitVersions(ctx, m.process, m.bucket, storePrefix+record.EntryPrefix, m.checkPacksOfKeys))
}

func (s *simulation) checkPacksOfKeys(keys [][]objectstore.ObjectInfo) error {
	for _, version := range slices.Concat(keys...) {
		object, _ := s.bucket.Get(context.Background(), version.Key, objectstore.GetOptions{VersionID: version.VersionID})
		if header, _, err := record.DecodeEntryHeader(object.Body); err == nil {
			s.checkPacks(header)
		}
	}
	return nil
}

// isCollected reports whether a tombstone at or above the generation of header was stored, so that
// a collector may have removed the name from the index.
func (s *simulation) isCollected(key namespace.Key, header *record.EntryHeader) bool {
	return len(s.collectors) > 0 && s.model.tombstoneGenerations[key] >= header.Generation
}
