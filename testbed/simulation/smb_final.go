package simulation

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/simulation/smbclient"
)

// checkSMBEnd has every device read through its cache once all saves must have reached it, lets the handles end, and
// checks what the store has.
func (s *simulation) checkSMBEnd(devices []*device, names []string) error {
	if err := s.waitForConvergence(); err != nil {
		return err
	}
	s.scheduler.Sleep(freshnessBound + time.Second)
	for _, d := range devices {
		for _, name := range names {
			_, err := d.startProgram().load(name)
			if s.options.HasExtendedWorkload && smbclient.IsBlockedByHandle(err) { // That may be of a crashed device, whose connection has not timed out yet.
				s.scheduler.Sleep(silentClientTimeout)
				_, err = d.startProgram().load(name)
			}
			isAbsent := len(s.programs.listGapDevices(name)) > 0 && smbclient.IsNotFound(err)
			if err != nil && !errors.Is(err, errUnfinishedSave) && !isAbsent {
				return fmt.Errorf("%s cannot read %q after all faults have ended: %w", d.name, name, err)
			}
		}
	}
	for _, d := range devices {
		d.smb.CloseCachedHandles()
	}
	for _, g := range s.gateways {
		var opens []files.OpenInfo
		if !s.waitUntil(silentClientTimeout+convergenceTimeout, func() bool {
			if g.process.fileServer != nil {
				opens = g.process.fileServer.ListOpens()
			}
			return g.process.fileServer != nil && len(opens) == 0
		}) {
			return fmt.Errorf("%s keeps handles that no client has: %+v", g.name, opens)
		}
	}
	if err := s.waitForConvergence(); err != nil {
		return err
	}
	g := drawElement(s, s.gateways...)
	return g.call(g.newClient(readerNumber), (*session).checkProgramSaves)
}

// checkProgramSaves checks that every stored version is one save, and that every acknowledged save is accounted for.
func (s *session) checkProgramSaves() error {
	isVisible, isStored := map[*programSave]bool{}, map[*programSave]bool{}
	reader := history.NewReader(history.Config{Runtime: s.process, Index: s.site.Index, Bucket: s.bucket, Store: objectstore.WithPrefix(s.bucket, storePrefix)})
	for _, key := range s.programs.keys {
		entry, err := s.site.Index.GetEntry(key)
		if err != nil || entry == nil {
			return errors.Join(err, fmt.Errorf("%s has no entry for the stored name %q", s.name, key.Name))
		}
		timeline, err := reader.ReadTimeline(s.ctx, entry, time.Time{})
		if err != nil {
			return fmt.Errorf("read the history of %q: %w", key.Name, err)
		}
		for _, version := range timeline.Versions {
			if err := s.addVersionSaves(isStored, version.Version); err != nil {
				return err
			}
			if s.wasDeletedWithNotice(version.Version) {
				isVisible[s.programs.getVersionSave(version.Version)] = true
			}
		}
		if err := s.addVersionSaves(isVisible, namespace.LocateVersion(entry)); err != nil {
			return err
		}
		if namespace.IsLive(entry.Version) && isConflictCopy(entry.Version.Name) {
			s.result.ConflictCopyCount++
		}
	}
	if err := s.addReportedSaves(isVisible); err != nil {
		return err
	}
	return s.programs.checkAcknowledgedSaves(isVisible, isStored)
}

// addReportedSaves adds to isFound each save that an overlap may have merged, if a report holds all of it.
func (s *session) addReportedSaves(isFound map[*programSave]bool) error {
	reports, err := s.site.Index.ListReports()
	for _, report := range reports {
		if report.Version == nil {
			continue
		}
		data := make([]byte, namespace.DataSize(report.Version))
		if _, err := s.site.Cache.ReadAt(s.ctx, report.Version.Content, data, 0); err != nil {
			return fmt.Errorf("read the reported version of %q: %w", report.Name, err)
		}
		if saved := s.programs.findSave(data); saved != nil && saved.mayBeMerged {
			isFound[saved] = true
		}
	}
	return err
}

// addVersionSaves adds what version holds to isFound. It skips the empty file that a disconnect just after a create
// leaves on any server.
func (s *session) addVersionSaves(isFound map[*programSave]bool, version *record.Version) error {
	if !namespace.IsLive(version) || namespace.DataSize(version) == 0 && path.Ext(version.Name) == ".tmp" {
		return nil
	}
	data := make([]byte, namespace.DataSize(version))
	if _, err := s.site.Cache.ReadAt(s.ctx, version.Content, data, 0); err != nil {
		return fmt.Errorf("read a version of %q: %w", version.Name, err)
	}
	if saved := s.programs.findSave(data); saved != nil {
		isFound[saved] = true
		return nil
	}
	if !s.excuseMix(version.Name, data) {
		return fmt.Errorf("a version of %q from %s is a mix: %s", version.Name, version.Site, describePages(data))
	}
	return nil
}

// checkAcknowledgedSaves checks that each is in a file, or was loaded for a save that is kept. A save that another
// program of the replacing device has read need only be in history, since the gateway cannot tell the two apart.
func (m *programModel) checkAcknowledgedSaves(isVisible, isStored map[*programSave]bool) error {
	kept := slices.DeleteFunc(slices.Clone(m.saves[1:]), func(saved *programSave) bool {
		return !isVisible[saved] && (!isStored[saved] || !m.wasDeletedInGap(saved))
	})
	for index := 0; index < len(kept); index++ {
		for _, replaced := range m.saves[1:] {
			successor := kept[index]
			mayLookLoaded := successor.wasKnown[replaced] && (isStored[replaced] || replaced.device == successor.device)
			if (successor.parent == replaced || mayLookLoaded) && !slices.Contains(kept, replaced) {
				kept = append(kept, replaced)
			}
		}
	}
	for _, saved := range m.saves[1:] {
		if saved.acknowledgedAt != never && !slices.Contains(kept, saved) {
			return fmt.Errorf("P1, P2: the closed save %v of %s is lost (in history: %t)", saved, saved.device.name, isStored[saved])
		}
	}
	return nil
}
