package journal

import (
	"fmt"
	"slices"

	"sitefs/internal/platform"
)

// Allocating a file can take as long as a sync, and callers of Append hold locks that the whole site waits for. So
// apart from Open, only a background task allocates. A segment that starts before its spare is ready goes without.

// startPreparation begins to prepare the next segment and the reserve, once the active segment is a quarter full. It requires mu.
func (j *Journal) startPreparation() {
	if j.isPreparing || j.active.hasRequestedSpare || j.active.writeOffset < j.config.SegmentBytes/4 {
		return
	}
	j.active.hasRequestedSpare = true
	needsSpare, needsReserve := !slices.ContainsFunc(j.spareSegments, (*segment).isAllocated), !j.hasReserve
	if !needsSpare && !needsReserve {
		return
	}
	var spare *segment
	if needsSpare {
		spare = j.takeSpareSegment()
	}
	j.isPreparing = true
	j.preparations.Go(func() error {
		hasNewReserve := needsReserve && j.createReserve()
		if needsSpare {
			spare = j.prepareSpareSegment(spare)
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		if spare != nil {
			j.spareSegments = append(j.spareSegments, spare)
		}
		j.isPreparing, j.hasReserve = false, j.hasReserve || hasNewReserve
		return nil
	})
}

// prepareSpareSegment allocates spare, or a new one if that is nil. It returns nil if it cannot create one.
func (j *Journal) prepareSpareSegment(spare *segment) *segment {
	if spare == nil {
		// Frame number 0 makes it the oldest segment, in which recovery finds nothing.
		spare = &segment{name: fmt.Sprintf(segmentNameFormat, 0, platform.NewID(j.config.Runtime))}
		var err error
		if spare.file, err = j.config.Disk.Create(j.getPath(spare.name)); err != nil {
			return nil
		}
	}
	j.allocateSegment(spare)
	return spare
}

// takeSpareSegment prefers an allocated one, and returns nil if there is none. It requires mu.
func (j *Journal) takeSpareSegment() *segment {
	if len(j.spareSegments) == 0 {
		return nil
	}
	index := max(0, slices.IndexFunc(j.spareSegments, (*segment).isAllocated))
	spare := j.spareSegments[index]
	j.spareSegments = slices.Delete(j.spareSegments, index, index+1)
	return spare
}

func (s *segment) isAllocated() bool { return s.allocatedBytes > 0 }
