package simulation

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"sitefs/testbed/simulation/smbclient"
)

// breakDeliveryBound is how long a reclaim and a break may take to reach a connected client.
const breakDeliveryBound = time.Second

// fileUse is a period in which some program of a device always has a name open.
type fileUse struct {
	startedAt       time.Duration
	descriptorCount int
	// hadWritableHandle is set once the client has had a handle with write access to the file.
	hadWritableHandle bool
}

// programFile is a descriptor, with what the checks need to know of it.
type programFile struct {
	*smbclient.Descriptor
	device   *device
	name     string
	openedAt time.Duration
	use      *fileUse
}

func (d *device) beginUse(name string) *programFile {
	if use := d.uses[name]; use == nil || use.descriptorCount == 0 {
		d.uses[name] = &fileUse{startedAt: d.scheduler.Now()}
	}
	d.uses[name].descriptorCount++
	return &programFile{device: d, name: name, openedAt: d.scheduler.Now(), use: d.uses[name]}
}

func (f *programFile) endUse() { f.use.descriptorCount-- }

func (f *programFile) observeHandles() {
	f.use.hadWritableHandle = f.use.hadWritableHandle || f.HasWritableHandle()
}

// getVersionTime returns when the version that f reads may have been selected. A shared handle, and a cache with a
// writer, keep their version while any program has the file open.
func (f *programFile) getVersionTime() time.Duration {
	if f.device.config.System == smbclient.Windows && !f.use.hadWritableHandle {
		return f.openedAt
	}
	return f.use.startedAt
}

// maySeeUnfinishedSave reports whether f could read a save in progress on any file server: its own device's, or that
// of a colleague in the office if the device has the file open for writing.
func (f *programFile) maySeeUnfinishedSave() bool { return len(f.listUnfinishedSaves()) > 0 }

func (f *programFile) listUnfinishedSaves() (unfinished []*programSave) {
	f.observeHandles()
	for _, saved := range f.device.programs.saves[1:] {
		if f.use.hadWritableHandle && saved.name == f.name && saved.device.office == f.device.office && saved.endedAt >= f.openedAt {
			unfinished = append(unfinished, saved)
		}
	}
	return unfinished
}

// readCheckedPage reads a page, and checks the cache afterwards.
func (f *programFile) readCheckedPage(index int) ([]byte, error) {
	f.observeHandles()
	page, err := f.ReadPage(index)
	if f.device.observeReadOfUnfinishedSaves(f.listUnfinishedSaves()); err == nil {
		f.checkCache()
	}
	return page, err
}

// checkCache checks that the client's cache holds pages of one save.
func (f *programFile) checkCache() {
	var numbers []byte
	for _, page := range f.GetCachedPages() {
		numbers = append(numbers, page[:min(1, len(page))]...)
	}
	slices.Sort(numbers)
	isExcused := func(number byte) bool { return f.device.excuseMix(f.name, []byte{number}) }
	if numbers = slices.Compact(numbers); len(numbers) > 1 && !f.maySeeUnfinishedSave() && !slices.ContainsFunc(numbers, isExcused) {
		f.device.fail("the cache of %q at %s holds pages of the saves %v", f.name, f.device.name, numbers)
	}
}

// checkRead checks that data, which is the whole file, is one save that is recent enough.
func (f *programFile) checkRead(data []byte) (*programSave, error) {
	d := f.device
	loaded := d.programs.findSave(data)
	if loaded == nil {
		if !f.maySeeUnfinishedSave() && !d.excuseMix(f.name, data) {
			d.fail("P3: %s read a mix from %q: %s", d.name, f.name, describePages(data))
		}
		return nil, errUnfinishedSave
	}
	d.trace("read %v from %s", loaded, f.name)
	d.result.ReadCount++
	f.checkFreshness(loaded)
	return loaded, nil
}

func (f *programFile) checkFreshness(loaded *programSave) {
	d, selectedAt := f.device, f.getVersionTime()
	if !d.connection.isIntactSince(selectedAt-breakDeliveryBound) || d.connection.server != d.office.process.fileServer {
		return
	}
	isOfficeConnected := d.programs.isStoreReliable && d.office.isHealthySince(selectedAt-freshnessBound)
	if isOfficeConnected && loaded.replacedAt < selectedAt-freshnessBound {
		d.fail("P3: %s read %v from %q, %v after it was replaced in the store", d.name, loaded, f.name, selectedAt-loaded.replacedAt)
	}
	for _, later := range d.programs.saves[loaded.number:] {
		if later.name == f.name && later.device.office == d.office && later.acknowledgedAt < selectedAt-breakDeliveryBound && later.descendsFrom(loaded) {
			d.fail("P4: %s read %v from %q, %v after its office saved %v", d.name, loaded, f.name, selectedAt-later.acknowledgedAt, later)
		}
	}
}

// checkReclaim is smbclient.Config.OnReclaim. Its reads would take in the writes of an overlapping save, and can hide
// a fault, so some reclaims are checked only by what they save.
func (d *device) checkReclaim(name string, answeredPages map[int][]byte, readPage func(int) ([]byte, error)) {
	if d.programs.maySavesOverlap || d.drawChance(0.5) {
		return
	}
	for _, index := range slices.Sorted(maps.Keys(answeredPages)) {
		actual, err := readPage(index)
		if err != nil {
			return
		}
		written := d.programs.getSave(int(answeredPages[index][0]))
		isLaterSave := func(other *programSave) bool { return other.name == name && other.device.office == d.office }
		if !bytes.HasPrefix(actual, answeredPages[index]) && !slices.ContainsFunc(d.programs.saves[written.number+1:], isLaterSave) {
			d.fail("%s goes on with %q without its answered write of %v: page %d has %s", d.name, name, written, index, describePages(actual))
		}
	}
	d.result.CheckedReclaimCount++
}
