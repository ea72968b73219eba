package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/testbed/simulation/smbclient"
)

// With Options.HasSMBClients, each device runs an editor and a viewer, which reach the gateway only through its SMB client.

var documentNames = []string{"model.dwg", "notes.txt"}

var errUnfinishedSave = errors.New("the file is being saved")

var editorOperations = []func(*program, string) error{
	(*program).editByOverwrite, (*program).editByTruncation, (*program).editInPlace, (*program).editWhileOpen, (*program).editByRename,
}

// program is one run of an application. It ends with the boot of its device that smb belongs to.
type program struct {
	*device
	smb *smbclient.Client
}

// runSMBWorkload runs the first phase, and checks its end.
func (s *simulation) runSMBWorkload() error {
	s.programs = newProgramModel(s.drawChance(0.3))
	s.programs.isStoreReliable = s.requestFaultRate <= maxFreshnessFaultRate
	s.interruptionRate = drawElement(s, 0.02, 0.1, 0.3)
	names := documentNames[:1+s.random.IntN(len(documentNames))]
	var devices []*device
	for index, g := range s.gateways {
		for range 1 + s.random.IntN(max(1, 3-index)) {
			devices = append(devices, g.newDevice(len(devices)+1))
		}
	}
	for _, name := range names {
		creator := devices[0].startProgram()
		if err := creator.writeFile(name, creator.newSave(name, nil), smbclient.OpenOptions{Write: true, Overwrite: true}, false); err != nil {
			return fmt.Errorf("create %q: %w", name, err)
		}
	}
	if err := s.waitForConvergence(); err != nil {
		return err
	}
	s.scheduler.NewProcess(0).Go(func() { s.injectSMBFaults(devices) })
	s.runPrograms(devices, names)
	s.isWorking = false
	s.waitUntil(time.Hour, func() bool {
		return !slices.ContainsFunc(devices, func(d *device) bool { return d.isFaulted || d.office.isFaulted })
	})
	s.requestFaultRate = 0
	return s.checkSMBEnd(devices, names)
}

func (s *simulation) runPrograms(devices []*device, names []string) {
	edits := slices.DeleteFunc(slices.Clone(editorOperations), func(func(*program, string) error) bool { return s.drawChance(0.5) })
	edits = append(edits, drawElement(s, editorOperations...))
	views := []func(*program, string) error{(*program).view}
	if s.options.HasExtendedWorkload {
		edits = append(edits, drawElement(s, extendedEditorOperations...), drawElement(s, extendedEditorOperations...))
		views = append(views, drawElement(s, (*program).view, (*program).writeTag))
	}
	programs, maxInterval := platform.NewGroup(s.scheduler.NewProcess(0)), drawElement(s, 500*time.Millisecond, 4*time.Second, 20*time.Second)
	for _, d := range devices {
		for _, operations := range [][]func(*program, string) error{edits, views} {
			programs.Go(func() error {
				for range s.random.IntN(7) {
					s.scheduler.Sleep(s.drawDuration(0, maxInterval))
					if err := drawElement(s, operations...)(d.startProgram(), drawElement(s, names...)); err != nil {
						d.trace("a program failed: %v", err)
					}
				}
				return nil
			})
		}
	}
	timeout := s.scheduler.After(time.Hour, func() { s.fail("a program is still waiting after an hour") })
	defer s.scheduler.Cancel(timeout)
	_ = programs.Wait() // No task returns an error.
}

func (d *device) startProgram() *program { return &program{d, d.smb} }

// withDescriptor opens name, calls use and closes the descriptor, as applications do also after an error.
func (p *program) withDescriptor(name string, options smbclient.OpenOptions, use func(*programFile) error) error {
	opened := p.beginUse(name)
	defer opened.endUse()
	opened.use.hadWritableHandle = opened.use.hadWritableHandle || options.Write
	var err error
	if opened.Descriptor, err = p.smb.Open(name, options); err != nil {
		return err
	}
	opened.observeHandles()
	err = use(opened)
	return cmp.Or(err, opened.Close())
}

// pauseBetweenCalls sometimes lets time pass while a file is open.
func (p *program) pauseBetweenCalls(opened *programFile) {
	if p.isWorking && p.drawChance(p.interruptionRate) {
		p.scheduler.Sleep(p.drawDuration(0, drawElement(p.simulation, 50*time.Millisecond, time.Second, 5*time.Second)))
		if p.drawChance(0.3) {
			opened.UpgradeLease()
		}
	}
}

// readAll reads a whole file, and checks the result.
func (p *program) readAll(opened *programFile) (*programSave, error) {
	var data []byte
	for index := 0; len(data) == index*smbclient.PageBytes; index++ {
		page, err := opened.readCheckedPage(index)
		if err != nil {
			return nil, err
		}
		data = append(data, page...)
		p.pauseBetweenCalls(opened)
	}
	return opened.checkRead(data)
}

func (p *program) load(name string) (loaded *programSave, err error) {
	err = p.withDescriptor(name, smbclient.OpenOptions{}, func(opened *programFile) (err error) {
		loaded, err = p.readAll(opened)
		return err
	})
	return loaded, ignoreUnconfirmedClose(err)
}

// view reads a file, or only its first page, as for an icon.
func (p *program) view(name string) error {
	if p.drawChance(0.75) {
		_, err := p.load(name)
		return err
	}
	return p.withDescriptor(name, smbclient.OpenOptions{}, func(opened *programFile) error {
		_, err := opened.readCheckedPage(0)
		return err
	})
}

// ignoreUnconfirmedClose returns the error that a program sees.
func ignoreUnconfirmedClose(err error) error {
	if errors.Is(err, smbclient.ErrCloseUnconfirmed) {
		return nil
	}
	return err
}

// writeAll writes saved from offset 0, cuts off any older data behind it unless isEmpty, and sometimes calls fsync.
func (p *program) writeAll(opened *programFile, saved *programSave, isEmpty bool) error {
	for index, page := range slices.Collect(slices.Chunk(saved.data, smbclient.PageBytes)) {
		p.pauseBetweenCalls(opened)
		if err := opened.WritePage(index, page); err != nil {
			return err
		}
	}
	if !isEmpty {
		if err := opened.Truncate(len(saved.data)); err != nil {
			return err
		}
	}
	if p.drawChance(0.3) {
		if err := opened.Sync(); err != nil {
			return err
		}
		p.acknowledgeSave(saved)
	}
	p.pauseBetweenCalls(opened)
	return nil
}

func (p *program) writeFile(name string, saved *programSave, options smbclient.OpenOptions, truncatesFirst bool) error {
	return p.endSave(saved, p.withDescriptor(name, options, func(opened *programFile) error {
		if truncatesFirst {
			if err := opened.Truncate(0); err != nil {
				return err
			}
		}
		return p.writeAll(opened, saved, options.Overwrite || truncatesFirst)
	}))
}

// edit loads name and closes it, and then saves through another descriptor.
func (p *program) edit(name string, options smbclient.OpenOptions, truncatesFirst bool) error {
	loaded, err := p.load(name)
	if err != nil {
		return err
	}
	p.waitForUser()
	defer p.takeTurn(name)()
	options.Write, options.DeniesWriters = true, p.drawChance(0.5)
	return p.writeFile(name, p.newSave(name, loaded), options, truncatesFirst)
}

func (p *program) waitForUser() {
	p.scheduler.Sleep(p.drawDuration(0, drawElement(p.simulation, 0, time.Second, 5*time.Second)))
}

func (p *program) editByOverwrite(name string) error {
	return p.edit(name, smbclient.OpenOptions{Overwrite: true}, false)
}

func (p *program) editByTruncation(name string) error {
	return p.edit(name, smbclient.OpenOptions{}, true)
}

func (p *program) editInPlace(name string) error { return p.edit(name, smbclient.OpenOptions{}, false) }

func (p *program) editWhileOpen(name string) error {
	defer p.takeTurn(name)()
	var saved *programSave
	err := p.withDescriptor(name, smbclient.OpenOptions{Write: true, DeniesWriters: true}, func(opened *programFile) error {
		loaded, err := p.readAll(opened)
		if err != nil {
			return err
		}
		p.waitForUser()
		saved = p.newSave(name, loaded)
		return p.writeAll(opened, saved, false)
	})
	if saved == nil {
		return err
	}
	return p.endSave(saved, err)
}

// editByRename leaves its temporary file after an error.
func (p *program) editByRename(name string) error {
	return p.editThroughTemporaryFile(name, func(temporaryName string) error { return p.smb.Rename(temporaryName, name) })
}

// editThroughTemporaryFile calls replace to give name to the file that it has written.
func (p *program) editThroughTemporaryFile(name string, replace func(temporaryName string) error) error {
	loaded, err := p.load(name)
	if err != nil {
		return err
	}
	p.waitForUser()
	defer p.takeTurn(name)()
	temporaryName := fmt.Sprintf("save%d.tmp", len(p.programs.saves))
	saved := p.newSave(temporaryName, loaded)
	if err := p.writeFile(temporaryName, saved, smbclient.OpenOptions{Write: true, Overwrite: true}, false); err != nil {
		return err
	}
	if err := replace(temporaryName); err != nil {
		return err
	}
	p.acknowledgeSave(saved)
	saved.name, saved.startedAt, saved.endedAt, saved.acknowledgedAt = name, p.scheduler.Now(), 0, p.scheduler.Now()
	return nil
}

// takeTurn waits until no other program of the office is saving name, unless the seed lets saves overlap.
func (p *program) takeTurn(name string) (endTurn func()) {
	key := officeFile{p.office, name}
	for p.programs.isBeingSaved[key] && !p.programs.maySavesOverlap && !p.isStopped {
		p.scheduler.Sleep(p.drawDuration(0, time.Second))
	}
	p.programs.isBeingSaved[key] = true
	return func() { delete(p.programs.isBeingSaved, key) }
}
