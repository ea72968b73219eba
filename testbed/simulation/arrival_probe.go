package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/objectstore"
)

// The arrival probe has three devices of one office list and read a cached file while its next versions cross a slow link.
// An outage or a crash may interrupt the transfer.

const (
	arrivalDirectory = "arrival"
	arrivingName     = arrivalDirectory + "/tower.rvt"
	// arrivingModulusCount gives the file about 12 KiB. An open waits for at most maxAwaitedBytes of them.
	arrivingModulusCount, maxAwaitedBytes = 24, 2048
	// answerBound covers the syncs of a request that does not wait for the link, and the fetch of a manifest.
	answerBound     = time.Second
	minListingGrace = 20 * time.Second
	// noVersion is the index of a version that could not be read.
	noVersion = -1
)

// arrivalProbe holds versions in the order of their saves. Its other fields are indexes of those.
type arrivalProbe struct {
	*gatewayMachine
	versions []*content
	devices  []*client
	// minVersion is the latest version that the office has listed, or read whole.
	minVersion int
	// startedVersions holds the latest version of which each device has read bytes or has been given a listing, and
	// openedVersions the latest that it has opened. During the grace, the listing of such a device binds no other.
	startedVersions, openedVersions map[*client]int
	// mayServeNewVersion is set once such a device has been given a listing after the grace.
	mayServeNewVersion bool
	// wasInterrupted is set from the first fault on. Requests may then wait.
	wasInterrupted bool
}

// runArrivalProbe runs in one seed of four.
func (s *simulation) runArrivalProbe() error {
	writer, reader := s.gateways[1].newClient(readerNumber+6), s.gateways[0]
	if s.options.Seed%4 != 1 || s.options.HasPairs || writer.hasSmallCache || reader.hasSmallCache {
		return nil
	}
	probe := &arrivalProbe{gatewayMachine: reader, startedVersions: map[*client]int{}, openedVersions: map[*client]int{}}
	for number := range 3 {
		probe.devices = append(probe.devices, reader.newClient(readerNumber+7+number))
	}
	err := probe.run(writer)
	reader.slowLink, reader.adjustConfig = nil, nil
	if reader.reconnect(); err != nil {
		return fmt.Errorf("arrival probe: %w", err)
	}
	return s.waitForConvergence()
}

func (p *arrivalProbe) run(writer *client) error {
	err := errors.Join(writer.write(func(s *session) error { return s.makeDirectory(arrivalDirectory) }), p.saveVersion(writer))
	err = errors.Join(err, p.restartWith(func(config *site.Config) { config.VFS.MaxAwaitedBytes = maxAwaitedBytes }), p.waitForConvergence())
	if err != nil {
		return err
	}
	if _, err := p.devices[0].load(arrivingName); err != nil {
		return err
	}
	if writer.clockOffset < p.clockOffset { // Just after a start, a listing waits for a version that seems to have been saved before it.
		p.scheduler.Sleep(freshnessBound)
	}
	p.scheduler.Sleep(p.drawDuration(2*time.Second, 30*time.Second))
	link := &slowLink{byteDuration: p.drawDuration(3*time.Second, 50*time.Second) / (arrivingModulusCount * sizeModulus)}
	p.slowLink = link
	interruptStep, saveStep := p.random.IntN(40), p.random.IntN(8) // Half of the interruptions lie after the end.
	for step := 0; step < 20 && err == nil; step++ {
		switch step {
		case 0, saveStep:
			err = p.saveVersion(writer)
		case interruptStep:
			err = p.interrupt()
		}
		p.scheduler.Sleep(p.drawDuration(0, 4*time.Second))
		device := drawElement(p.simulation, p.devices...)
		err = errors.Join(err, device.call(device, drawElement(p.simulation, p.copyFile, p.copyFile, p.copyFile, p.readHeader)))
	}
	if savedBytes := (len(p.versions) - 1) * len(p.versions[len(p.versions)-1].data); !p.wasInterrupted && link.receivedBytes > savedBytes {
		p.fail("%s has fetched %d bytes of packs for versions of %d bytes", p.name, link.receivedBytes, savedBytes)
	}
	return err
}

func (p *arrivalProbe) saveVersion(writer *client) error {
	var parent *content
	if len(p.versions) > 0 {
		parent = p.versions[len(p.versions)-1]
	}
	saved := writer.newContent(parent)
	saved.data = p.drawBytes(saved.number, arrivingModulusCount)
	p.versions = append(p.versions, saved)
	return writer.write(func(s *session) error { return save{s, arrivingName, saved, parent == nil}.writeInPlace() })
}

// interrupt cuts the office off, perhaps with a power loss, and requires that the cached version serves everyone who may have it.
func (p *arrivalProbe) interrupt() (err error) {
	p.wasInterrupted, p.isFaulted = true, true
	p.partition()
	defer p.reconnect()
	if device := drawElement(p.simulation, p.devices...); p.drawChance(0.5) { // The outage is not yet detected.
		err = device.call(device, drawElement(p.simulation, p.copyFile, p.readHeader))
	}
	if p.drawChance(0.3) {
		p.kill(true)
		p.start()
		p.waitUntil(freshnessBound, func() bool { return p.site != nil })
	}
	p.scheduler.Sleep(2 * objectstore.UnreachableAfter)
	for _, device := range p.devices {
		err = errors.Join(err, device.call(device, func(s *session) error {
			mustBeReadable := p.minVersion == 0 && !p.mayServeNewVersion && p.startedVersions[device] == 0
			readIndex, err := p.readVersion(s, true)
			if readIndex == noVersion && mustBeReadable {
				p.fail("P5: %s cannot read the cached version of %q in an outage, and has been given no other", device.identity.User, arrivingName)
			}
			return err
		}))
	}
	return err
}

// copyFile gets the size from a listing or from the attributes, and then may read the file.
func (p *arrivalProbe) copyFile(s *session) error {
	startTime := p.scheduler.Now()
	info, err := drawElement(p.simulation, s.listArrivingFile, s.queryArrivingFile)()
	if err != nil {
		return err
	}
	listedIndex, listingTime := p.findVersion(info.Size), p.scheduler.Now()
	p.trace("%s has listed version %d", s.identity.User, listedIndex)
	if p.checkOrder(s, listedIndex, "a listing"); !p.wasInterrupted {
		if listingTime-startTime > answerBound {
			p.fail("a listing of %q has waited %v for the link", arrivingName, listingTime-startTime)
		}
		if next := listedIndex + 1; next < len(p.versions) && p.versions[next].isStored && startTime-p.versions[next].storedAt > freshnessBound {
			p.fail("P3: a listing omits version %d of %q, %v after it was stored", next, arrivingName, startTime-p.versions[next].storedAt)
		}
	}
	if p.startedVersions[s.client] = listedIndex; p.openedVersions[s.client] <= p.minVersion {
		p.minVersion = listedIndex
	} else if p.wasInterrupted || listingTime-p.versions[1].storedAt >= minListingGrace {
		p.mayServeNewVersion = true
	}
	p.result.ArrivalListingCount++
	if info.Fallback == nil {
		return nil
	}
	readIndex, err := p.readVersion(s, true)
	// The fetch may have just ended, but then the read is fast. A listing that takes no time cannot meet the end of the grace.
	if readIndex != listedIndex && listingTime == startTime && !p.wasInterrupted && p.scheduler.Now()-listingTime > answerBound {
		p.fail("%s has been given the size of version %d of %q, and has then read version %d", s.identity.User, listedIndex, arrivingName, readIndex)
	}
	return err
}

// readHeader reads the start of the file, without a listing.
func (p *arrivalProbe) readHeader(s *session) error {
	_, err := p.readVersion(s, false)
	return err
}

// readVersion reads the whole file, or its start. It returns noVersion if an outage has refused that.
func (p *arrivalProbe) readVersion(s *session, isWhole bool) (index int, err error) {
	err = s.withHandle(arrivingName, vfs.OpenOptions{}, func(handle vfs.Handle) error {
		startTime, head := p.scheduler.Now(), lookUpPath(s.site, arrivingName).Version.GetContent()
		if err := handle.OpenData(s.ctx, vfs.DataOptions{}); err != nil {
			return err
		}
		if duration := p.scheduler.Now() - startTime; s.site.Cache.CountMissingBytes(head) > maxAwaitedBytes && duration > answerBound && !p.wasInterrupted {
			p.fail("an open has waited %v for a version of %q that still lacks over %d bytes", duration, arrivingName, maxAwaitedBytes)
		}
		info, err := handle.Info()
		if err != nil {
			return err
		}
		index = p.findVersion(info.Size)
		p.checkOrder(s, index, "an open")
		p.openedVersions[s.client] = max(p.openedVersions[s.client], index)
		expected := p.versions[index].data
		if !s.site.Cache.IsCached(head) && info.Size == head.Size {
			p.result.StreamedOpenCount++
		}
		if !isWhole {
			expected = expected[:sizeModulus/2]
		}
		for offset := 0; offset < len(expected); offset += sizeModulus {
			data := make([]byte, min(sizeModulus, len(expected)-offset))
			if _, err := handle.ReadAt(s.ctx, data, int64(offset)); err != nil {
				return err
			}
			if p.startedVersions[s.client] = index; !bytes.Equal(data, expected[offset:][:len(data)]) {
				p.fail("P3: %s: %q: %w", p.name, arrivingName, errTornRead)
			}
		}
		if isWhole {
			p.minVersion = index
		}
		return nil
	})
	if errors.Is(err, vfs.ErrUnavailable) && p.wasInterrupted {
		return noVersion, nil
	}
	return index, err
}

func (p *arrivalProbe) findVersion(sizeBytes int64) int {
	return slices.Index(p.versions, p.model.getContent(sizeBytes))
}

func (p *arrivalProbe) checkOrder(s *session, index int, source string) {
	earlier := max(p.minVersion, p.startedVersions[s.client])
	if !p.wasInterrupted { // In an outage, a device that has only opened a version gets the cached one.
		earlier = max(earlier, p.openedVersions[s.client])
	}
	if index < earlier {
		p.fail("P3: %s of %q by %s went back from version %d to %d", source, arrivingName, s.identity.User, earlier, index)
	}
}

// listArrivingFile sends the requests that the file server sends for a listing.
func (s *session) listArrivingFile() (info vfs.Info, err error) {
	isListed := func(string) bool { return true }
	err = s.withHandle(arrivalDirectory, vfs.OpenOptions{}, func(handle vfs.Handle) error {
		directory := handle.(vfs.DirectoryHandle)
		directory.WaitForArrivals(s.ctx, isListed, func() {})
		page, err := directory.List("", 2)
		if err != nil || len(page) != 1 {
			return errors.Join(err, fmt.Errorf("%q has %d entries, expected 1", arrivalDirectory, len(page)))
		}
		err = directory.RecordListing(s.ctx, page, isListed, func() {})
		info = page[0]
		return err
	})
	return info, err
}

// queryArrivingFile sends the requests that the file server sends for an open that only queries attributes.
func (s *session) queryArrivingFile() (info vfs.Info, err error) {
	err = s.withHandle(arrivingName, vfs.OpenOptions{}, func(handle vfs.Handle) (err error) {
		file := handle.(vfs.FileHandle)
		file.WaitForArrival(s.ctx, func() {})
		if info, err = file.Info(); err != nil {
			return err
		}
		return file.RecordQuery(s.ctx, &info, func() {})
	})
	return info, err
}
