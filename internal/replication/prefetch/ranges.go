package prefetch

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
)

const (
	// minScatteredMissCount exceeds the seeks to a trailer, an index and a preview. A large file needs one miss for each
	// fileBytesPerMiss, because only most of a file is of use to a reader of unknown offsets.
	minScatteredMissCount = 5
	fileBytesPerMiss      = 8 * maxMissBytes
	// Each further miss doubles the bytes that it allows, from half of its worth, up to maxDoublingCount times.
	maxDoublingCount      = 3
	rangeBytes            = 2 << 20
	maxScatteredFileCount = 16
)

// rangePredictor predicts the rest of the files that are read at scattered offsets, from their start.
type rangePredictor struct {
	files []*scatteredFile
}

type scatteredFile struct {
	key       namespace.Key
	missCount int64
	// The bytes from nextOffset to endOffset are still to be requested.
	nextOffset, endOffset int64
}

// recordScatteredMiss records a miss that does not continue the previous read of its handle.
func (s *session) recordScatteredMiss(read Read) {
	s.recordLatency(read.Latency)
	file := s.ranges.getFile(read.Key)
	file.missCount++
	if excessCount := file.missCount - max(minScatteredMissCount, read.SizeBytes/fileBytesPerMiss); excessCount >= 0 {
		allowedBytes := s.getMissBytes() / 2 << min(excessCount, maxDoublingCount)
		file.endOffset = min(file.endOffset+allowedBytes, read.SizeBytes)
		s.creditBytes = min(s.creditBytes+allowedBytes, maxCreditBytes)
	}
}

func (p *rangePredictor) getFile(key namespace.Key) *scatteredFile {
	if index := slices.IndexFunc(p.files, func(file *scatteredFile) bool { return file.key == key }); index >= 0 {
		return p.files[index]
	}
	if len(p.files) == maxScatteredFileCount {
		p.files = slices.Delete(p.files, 0, 1)
	}
	p.files = append(p.files, &scatteredFile{key: key})
	return p.files[len(p.files)-1]
}

func (p *rangePredictor) predictNext() (request, bool) {
	for _, file := range p.files {
		if start := file.nextOffset; start < file.endOffset {
			file.nextOffset = min(start+rangeBytes, file.endOffset)
			return request{file.key, start, file.nextOffset}, true
		}
	}
	return request{}, false
}
