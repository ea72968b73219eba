package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
)

const (
	// convergenceTimeout covers the fence of an abandoned intent.
	convergenceTimeout = 3 * time.Minute
	conflictMarker     = " (conflict "
)

var errTreesDiffer = errors.New("the sites do not show one tree")

// checkEnd waits until every site has stored its changes and all have the same state, adds a new
// site, and checks what they all show.
func (s *simulation) checkEnd() error {
	s.scheduler.Sleep(3 * time.Second) // Flushed data that met a full disk is saved within this time.
	if err := s.waitForConvergence(); err != nil {
		return err
	}
	if err := s.runProbe(); err != nil {
		return err
	}
	if err := s.runCommitProbe(); err != nil {
		return err
	}
	if err := s.runReuseProbe(); err != nil {
		return err
	}
	if err := s.runLateCheckProbe(); err != nil {
		return err
	}
	if err := s.runArrivalProbe(); err != nil {
		return err
	}
	if err := s.collectFinally(); err != nil {
		return err
	}
	if err := s.addNewSite(); err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		if err := s.waitForConvergence(); err != nil {
			return err
		}
		// A late request of a dead process can still change the feed while the trees are being read.
		position := s.gateways[0].site.Index.Position()
		err := s.checkFinalState()
		hasMoved := s.hasGateway(func(g *gatewayMachine) bool { return g.site.Index.Position() != position })
		if !errors.Is(err, errTreesDiffer) || !hasMoved || attempt == 3 {
			return err
		}
	}
}

// addNewSite starts a site on empty disks, which must reach the present state within freshnessBound.
func (s *simulation) addNewSite() error {
	position, added := s.gateways[0].site.Index.Position(), s.addGateway("new-gateway", "new")
	added.repairedAt = s.scheduler.Now()
	if !s.waitUntil(freshnessBound, func() bool { return added.site != nil && added.site.Index.Position() >= position }) {
		return fmt.Errorf("P3: a new site did not reach position %d within %v", position, freshnessBound)
	}
	return nil
}

func (s *simulation) waitForConvergence() error {
	if !s.waitUntil(convergenceTimeout, func() bool { return s.findDivergence() == nil }) {
		return fmt.Errorf("P1: no convergence within %v: %w", convergenceTimeout, s.findDivergence())
	}
	return nil
}

func (s *simulation) findDivergence() error {
	for _, g := range s.gateways {
		if g.site == nil {
			return fmt.Errorf("%s is not ready", g.name)
		}
		if err := g.findUnprotectedPair(); err != nil {
			return err
		}
		if !g.site.Monitor.IsReachable() {
			return fmt.Errorf("%s counts the store as unreachable", g.name)
		}
		if version := g.site.Index.FormatVersion(); version != namespace.FormatVersion {
			return fmt.Errorf("%s is at format version %d", g.name, version)
		}
		if count := g.site.GetBacklog().PendingCount; count > 0 {
			return fmt.Errorf("%s has %d pending changes", g.name, count)
		}
		if g.site.Cache.HasLateCheck() {
			return fmt.Errorf("%s is checking reused chunks", g.name)
		}
		if intents, err := g.site.Index.ListOpenIntents(); err != nil || len(intents) > 0 {
			return fmt.Errorf("%s has open intents %v (error %v)", g.name, intents, err) //nolint:errorlint // err may be nil.
		}
		sequence, digest := g.site.Index.GetDigest()
		if firstSequence, firstDigest := s.gateways[0].site.Index.GetDigest(); sequence != firstSequence || !bytes.Equal(digest, firstDigest) {
			return fmt.Errorf("%s has digest %x at sequence %d, expected %x at %d", g.name, digest, sequence, firstDigest, firstSequence)
		}
	}
	return nil
}

// checkFinalState checks that all sites show one tree, which accounts for every acknowledged save.
func (s *simulation) checkFinalState() error {
	var expected map[string]vfs.Info
	isVisible := map[*content]bool{}
	for _, g := range slices.Backward(s.gateways) {
		tree := map[string]vfs.Info{}
		err := g.call(g.newClient(100), func(reader *session) error {
			if err := reader.listTree("", tree); err != nil {
				return err
			}
			return reader.readTree(tree, isVisible)
		})
		if err != nil {
			return fmt.Errorf("P1: %w: read the tree at %s: %w", errTreesDiffer, g.name, err)
		}
		for name, info := range tree {
			if info.IsDirectory { // Each site derives these from what it has seen. The digest covers the stored times.
				info.WriteTime, info.AccessTime, info.ChangeTime = 0, 0, 0
			}
			tree[name] = info
		}
		if expected == nil {
			expected = tree
		}
		for _, name := range slices.Concat(slices.Sorted(maps.Keys(tree)), slices.Sorted(maps.Keys(expected))) {
			if !reflect.DeepEqual(tree[name], expected[name]) {
				return fmt.Errorf("P3: %w: %q is %+v at %s and %+v at the new site", errTreesDiffer, name, tree[name], g.name, expected[name])
			}
		}
	}
	for _, c := range s.model.contents[1:] {
		if c.isAcknowledged && !c.isAccountedFor(isVisible) {
			return fmt.Errorf("P1, P2: acknowledged save %v from %s is lost", c, c.origin.name)
		}
	}
	s.gateways[0].checkFileIDs(expected)
	return errors.Join(s.checkConflictCopies(expected), s.checkCollectedReports(), s.checkFinalAccess(expected), s.checkFinalTags(expected), s.checkSheetTags(expected), s.checkRetention(isVisible), s.checkNotices(isVisible))
}

func (s *session) readTree(tree map[string]vfs.Info, isVisible map[*content]bool) error {
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		if !tree[name].IsDirectory && !isLockFile(name) {
			loaded, err := s.readFile(name, 0)
			if err = errors.Join(err, s.readTags(name, tree[name].Streams)); err != nil {
				return fmt.Errorf("read %q: %w", name, err)
			}
			isVisible[loaded] = true
		}
	}
	return nil
}

// checkConflictCopies checks that sites that took turns made no copy, and that no fixed name has
// two copies of one save. An old disk can repeat a copy, or bring back a first half of a save.
func (s *simulation) checkConflictCopies(tree map[string]vfs.Info) error {
	copyNames := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		stem, _, isCopy := strings.Cut(name, conflictMarker)
		if !isCopy || tree[name].IsDirectory {
			continue
		}
		s.result.ConflictCopyCount++
		if s.hasRestoredBackup || strings.Contains(name, "/") {
			continue
		}
		if turn := s.model.turns[stem+".dwg"]; turn != nil && !turn.mayHaveCopy {
			return fmt.Errorf("needless conflict copy %q", name)
		}
		identity := fmt.Sprint(stem, name[strings.LastIndex(name, "."):], tree[name].Size)
		// The size identifies a content, and the workload saves each content at most once per name.
		// The exception is a backup name: several sites can rename one content to it, each in its own save.
		if strings.HasSuffix(name, ".bak") {
			entry, err := s.gateways[0].site.Index.GetEntry(namespace.NewKey(namespace.RootID, name))
			if err != nil {
				return fmt.Errorf("get the entry of conflict copy %q: %w", name, err)
			}
			if entry == nil {
				return fmt.Errorf("conflict copy %q has no entry", name)
			}
			identity += fmt.Sprintf(" %x", entry.Version.SaveId)
		}
		if other := copyNames[identity]; other != "" && !s.model.wasDiskLostAfterPuts(other, name) {
			return fmt.Errorf("conflict copies %q and %q hold the same save", other, name)
		}
		copyNames[identity] = name
	}
	return nil
}

// wasDiskLostAfterPuts reports whether a disk was lost soon after the later put at two conflict names. The
// change that replaces or removes a duplicate may then have been on it. A put can arrive after its sender is gone.
func (m *model) wasDiskLostAfterPuts(firstName, secondName string) bool {
	putTime := max(m.copyPutTimes[firstName], m.copyPutTimes[secondName])
	return slices.ContainsFunc(m.diskLossTimes, func(lossTime time.Duration) bool {
		return putTime-lossTime <= maxRequestDelay && lossTime-putTime < freshnessBound
	})
}
