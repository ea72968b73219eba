package simulation

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

const (
	freshnessBound = 30 * time.Second
	// maxFreshnessFaultRate is the highest request fault rate at which a site counts as connected.
	maxFreshnessFaultRate = 0.01
	// maxHiddenGap is the longest save during which other sites never see the name absent.
	maxHiddenGap    = 2 * time.Second
	outageReadBound = 5 * time.Second
)

// readChecked reads name and, for a fixed name, checks the result against what the site has shown.
func (s *session) readChecked(name string) (*content, error) {
	if strings.Contains(name, "/") {
		return s.readFile(name, 0)
	}
	if s.process.deniedName == name {
		return nil, errSharingViolation
	}
	start, earlier, wasCached := s.scheduler.Now(), s.observed[name], s.isCached[name]
	pause := drawElement(s.simulation, 0, 0, 0, time.Second)
	removalCount := s.model.removalCounts[s.gatewayMachine]
	splitCount := s.splitCount
	loaded, err := s.readFile(name, pause)
	earlier = s.dropIfSplit(earlier, splitCount)
	if s.process.isDead {
		return nil, errGatewayDown
	}
	if s.isPartitioned && s.partitionedAt <= start {
		if duration := s.scheduler.Now() - start - pause; duration > outageReadBound {
			s.fail("P5: a read of %q at %s took %v in an outage", name, s.name, duration)
		}
		if errors.Is(err, vfs.ErrUnavailable) && wasCached && s.isCached[name] && !s.hasSmallCache {
			s.fail("P5: cached file %q is unreadable at %s in an outage", name, s.name)
		}
	}
	if loaded != nil || !errors.Is(err, vfs.ErrUnavailable) && s.lookUp(name).Version.GetSite() != s.siteName {
		// A handle stays readable after a local user has removed its file, which does not cache the name again.
		wasRemoved := name == removableName && removalCount != s.model.removalCounts[s.gatewayMachine]
		s.isCached[name] = loaded != nil && start >= s.diskFreedAt && (!wasRemoved || s.isCached[name])
	}
	if loaded == nil {
		return nil, err
	}
	if index := slices.IndexFunc(earlier, func(c *content) bool { return c.descendsFrom(loaded) }); index >= 0 && !loaded.wasReplayed {
		s.fail("P3, P4: %q went back from %v to %v at %s", name, earlier[index], loaded, s.name)
	}
	s.checkOrder(name, earlier, loaded)
	if s.afterRead != nil {
		s.afterRead(name)
	}
	s.observed[name] = append(s.observed[name], loaded)
	return loaded, err
}

// observePut checks each committed put of an entry object.
func (m *machine) observePut(objectKey string, body []byte) {
	if !strings.HasPrefix(objectKey, storePrefix+"entries/") {
		return
	}
	header, _, err := record.DecodeEntryObject(body)
	if err != nil {
		m.fail("%s stored an undecodable %q: %v", m.name, objectKey, err)
		return
	}
	if m.checkPacks(header); m.programs != nil {
		m.observeProgramPut(header)
	}
	if header.Head.IsTombstone {
		m.model.tombstoneGenerations[namespace.NewKey(header.DirectoryId, header.Head.Name)] = header.Generation
	}
	for _, version := range append(header.History, header.Head) {
		m.model.observeStoredTags(version)
		if stored := m.model.getVersionContent(version); stored != nil {
			stored.recordPut(namespace.NewKey(header.DirectoryId, header.Head.Name), m.scheduler.Now())
			m.model.storedContents[version.SaveId] = stored
		}
	}
	previous, head := m.model.heads[objectKey], m.model.getVersionContent(header.Head)
	m.trace("stored %v over %v at %q generation %d, saved at %s", head, previous, header.Path, header.Generation, header.Head.Site)
	if m.model.heads[objectKey] = head; head != nil {
		head.headCount++
		if head.update.isHidden(m.scheduler.Now()) && !head.mayBeReplayed {
			m.fail("%v became the version of %q in the middle of a hidden update", head, header.Path)
		}
	}
	m.model.observeKnownReplacement(header, previous)
	if isConflictCopy(header.Path) {
		m.model.observeSupersededCopies(header, previous)
		if head != previous { // A fence is not that site's put.
			m.model.copyPutTimes[header.Path] = m.scheduler.Now()
		}
	}
	// If the writer never returned, every edit must still be under some name.
	if previous != nil {
		if previous.headCount--; previous.headCount == 0 && len(previous.successors) == 0 && !previous.isExcused() && !previous.mayBeHidden {
			m.fail("P2: the put of %v at %q left %v under no name in the store", head, header.Path, previous)
		}
	}
	if head != nil && slices.Contains(fixedNames, header.Path) {
		m.checkHeadOrder(header.Path, previous, head)
	}
	if slices.Contains(sharedNames, header.Path) || slices.Contains(turnNames, header.Path) {
		m.checkFixedName(header, head)
		if m.afterPut != nil && head != nil && head != previous {
			m.afterPut()
		}
	}
	if m.afterPut != nil && header.Path == damagedBaseName {
		m.afterPut()
	}
	if m.afterOrderedPut != nil && strings.HasPrefix(header.Path, orderedDirectory+"/") {
		m.afterOrderedPut()
	}
	if m.requestFaultRate <= maxFreshnessFaultRate {
		storedAt := m.scheduler.Now()
		m.scheduler.After(freshnessBound, func() { m.checkFreshness(header, storedAt) })
	}
}

// observeKnownReplacement is save.claimShown for a content that returned to its name while the save was
// in progress, after the client last looked.
func (m *model) observeKnownReplacement(header *record.EntryHeader, previous *content) {
	version := append(header.History, header.Head)[0]
	next := m.getVersionContent(version)
	if next == nil || previous == nil || version.ConflictOf != "" || version.MovedFrom != nil || header.Parent.GetMovedFrom() == nil {
		return
	}
	isBlindOverLocal := next.parent == nil && slices.Contains(previous.localGateways, next.origin)
	if !next.wasKnown[previous] && !isBlindOverLocal {
		return
	}
	previous.successors = append(previous.successors, next)
	if previous.author == next.author {
		previous.ownSuccessors = append(previous.ownSuccessors, next)
	}
}

// observeSupersededCopies records which of the stored and unstored copies in a put at a conflict name the
// later ones were entitled to replace.
func (m *model) observeSupersededCopies(header *record.EntryHeader, previous *content) {
	superseded := []*content{previous}
	for _, version := range append(header.History, header.Head) {
		next := m.getVersionContent(version)
		for _, copied := range superseded {
			if copied == nil || next == nil {
				continue
			}
			copied.wasSupersededAsCopy = copied.wasSupersededAsCopy || version.ConflictOf != "" && next != copied
			if next.overwritesOwnSave(copied) {
				copied.successors = append(copied.successors, next)
			}
		}
		superseded = append(superseded, next)
	}
}

// checkFixedName checks a put of head, which is nil for a tombstone, at a name that is never deleted.
func (s *simulation) checkFixedName(header *record.EntryHeader, head *content) {
	if head == nil {
		// A disk copied in the middle of a save holds its first half for good.
		if s.model.gapCounts[header.Path] == 0 && !s.hasLostDisk {
			s.fail("P3: %q vanished in the middle of a save", header.Path)
		}
		return
	}
	if head.saveTime = header.Head.SaveTime; head.parent != nil && head.saveTime <= head.parent.saveTime && !s.hasLostDisk {
		s.fail("%v at %q is dated before %v, which it was edited from", head, header.Path, head.parent)
	}
}

func (s *simulation) checkFreshness(header *record.EntryHeader, storedAt time.Duration) {
	for _, g := range s.gateways {
		if g.site == nil || !g.isHealthySince(storedAt) || g.isResolverDisabled && header.Path != sharedNames[0] {
			continue
		}
		key := namespace.NewKey(header.DirectoryId, header.Head.Name)
		entry, err := g.site.Index.GetEntry(key)
		if err == nil && entry == nil && s.isCollected(key, header) {
			continue
		}
		if err != nil || entry.GetGeneration() < header.Generation {
			s.fail("P3: %s has generation %d of %q, %v after generation %d was stored (error %v)", g.name, entry.GetGeneration(), header.Path, freshnessBound, header.Generation, err)
		}
		if entry.GetGeneration() == header.Generation && g.hidesHead(key) {
			s.fail("P3: a pending save at %s hides generation %d of %q, %v after it was stored", g.name, header.Generation, header.Path, freshnessBound)
		}
	}
}

// hidesHead reports whether key shows a pending save that conflicts with its live head.
func (g *gatewayMachine) hidesHead(key namespace.Key) (isHidden bool) {
	_ = g.site.Replica.Read(func(view *replica.View) error {
		if queue := view.GetQueue(key); len(queue) > 0 {
			shown, _ := view.Lookup(key)
			entry, _ := view.GetEntry(key)
			_, isRacing := replica.FindRace(queue, entry)
			isHidden = shown.IsPending && namespace.IsLive(shown.Version) && namespace.IsLive(entry.GetVersion()) && isRacing
		}
		return nil
	})
	return isHidden
}

// checkFileIDs checks that no two names in tree, which the gateway showed at one instant, have one file ID.
func (g *gatewayMachine) checkFileIDs(tree map[string]vfs.Info) {
	names := map[uint64]string{}
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		id := tree[name].FileID
		if other, isUsed := names[id]; isUsed {
			g.fail("%q and %q both have file ID %x at %s", other, name, id, g.name)
		}
		names[id] = name
	}
}
