package simulation

import (
	"errors"
	"slices"
	"time"

	"sitefs/internal/storage/record"
	"sitefs/testbed/simulation/smbclient"
)

// These operations need Options.HasExtendedWorkload.

var extendedEditorOperations = []func(*program, string) error{
	(*program).editUnderRangeLock, (*program).editByDeleteAndRename, (*program).editByRenameAside,
}

// nameGap is a save that may have removed name, and has not replaced it.
type nameGap struct {
	name   string
	device *device
}

// listGapDevices returns the devices of the gaps at name, in no order.
func (m *programModel) listGapDevices(name string) (devices []*device) {
	for gap := range m.gaps {
		if gap.name == name {
			devices = append(devices, gap.device)
		}
	}
	return devices
}

// wasDeletedInGap reports whether a device that had read saved may have deleted it in a save that then failed, which is K44.
func (m *programModel) wasDeletedInGap(saved *programSave) bool {
	return slices.ContainsFunc(m.listGapDevices(saved.name), func(d *device) bool { return d.isKnown[saved] })
}

// wasDeletedWithNotice reports whether version has a listed notice, and a save that then failed may have deleted it.
func (s *session) wasDeletedWithNotice(version *record.Version) bool {
	if len(s.programs.listGapDevices(version.Name)) == 0 {
		return false
	}
	reports, _ := s.site.Index.ListReports() // addReportedSaves returns the error.
	return slices.ContainsFunc(reports, func(report *record.Report) bool {
		return report.Kind == record.Report_KIND_POSSIBLY_OVERWRITTEN && report.ReplacedSaveId == version.SaveId
	})
}

// editUnderRangeLock locks the data, or a byte beyond it as Office and SQLite do, from its load to the end of its save.
func (p *program) editUnderRangeLock(name string) error {
	const sentinelOffset = 1 << 30
	offset, length := uint64(sentinelOffset), uint64(1)
	if !p.programs.maySavesOverlap && p.drawChance(0.5) { // The lock would fail an overlapping save halfway, on any server.
		offset, length = 0, sentinelOffset
	}
	defer p.takeTurn(name)()
	var saved *programSave
	err := p.withDescriptor(name, smbclient.OpenOptions{Write: true}, func(opened *programFile) error {
		if err := opened.LockRange(offset, length); err != nil {
			return err
		}
		loaded, err := p.readAll(opened)
		if err == nil {
			p.waitForUser()
			saved = p.newSave(name, loaded)
			err = p.writeAll(opened, saved, false)
		}
		return errors.Join(err, opened.UnlockRange(offset, length))
	})
	if saved == nil {
		return err
	}
	return p.endSave(saved, err)
}

func (p *program) editByDeleteAndRename(name string) error {
	return p.editThroughTemporaryFile(name, func(temporaryName string) error {
		return p.replaceVacatedFile(name, temporaryName, func() error { return p.smb.Remove(name) })
	})
}

func (p *program) editByRenameAside(name string) error {
	return p.editThroughTemporaryFile(name, func(temporaryName string) error {
		asideName := "old" + temporaryName
		err := p.replaceVacatedFile(name, temporaryName, func() error { return p.smb.Rename(name, asideName) })
		if err == nil {
			_ = p.smb.Remove(asideName) // Applications ignore that error.
		}
		return err
	})
}

// replaceVacatedFile leaves name absent if it fails between its steps.
func (p *program) replaceVacatedFile(name, temporaryName string, vacate func() error) error {
	gap := &nameGap{name, p.device}
	p.programs.gaps[gap] = true
	p.waitUntil(time.Hour, func() bool { return p.programs.tagWriterCounts[name] == 0 })
	if err := vacate(); err != nil {
		return err
	}
	if err := p.smb.Rename(temporaryName, name); err != nil {
		return err
	}
	delete(p.programs.gaps, gap)
	return nil
}

// writeTag writes a named stream of an open file, as the Finder does. That must not change the data.
// Between the steps of a save it would create an empty file, on any server, so it excludes those.
func (p *program) writeTag(name string) error {
	return p.withDescriptor(name, smbclient.OpenOptions{}, func(opened *programFile) error {
		if len(p.programs.listGapDevices(name)) > 0 {
			return errUnfinishedSave
		}
		p.programs.tagWriterCounts[name]++
		defer func() { p.programs.tagWriterCounts[name]-- }()
		return opened.WriteStream("tag", []byte(p.identity.User))
	})
}
