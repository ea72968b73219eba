package checker

import (
	"io"
	"math"
	"math/rand/v2"

	"sitefs/testbed/workload"
)

const (
	// With edits, one in largeFilePeriod documents has from minLargeFileBytes to Options.MaxLargeFileBytes.
	// The range begins below the size from which content is in packs, so that some files cross that.
	largeFilePeriod   = 5
	minLargeFileBytes = 512 << 10
)

// drawDocumentSize returns the size of a document's first version in a check with edits.
func (r *recorder) drawDocumentSize(fileIndex int) int64 {
	if fileIndex%largeFilePeriod != largeFilePeriod-1 {
		return r.options.Load.DrawFileSize()
	}
	return int64(minLargeFileBytes * math.Pow(float64(r.options.MaxLargeFileBytes)/minLargeFileBytes, rand.Float64()))
}

// createEditedContent returns an edit of the version parent of d, or its first version.
func (d *document) createEditedContent(parent uint64) (workload.Version, io.WriterTo) {
	content := workload.NewEditedContent(d.initialBytes)
	if loaded, isKnown := d.contents.Load(parent); isKnown {
		content = loaded.(*workload.EditedContent).DrawEdit()
	}
	paddingBytes := int64(0)
	for !d.reserveSize(content.Version.SizeBytes + paddingBytes) {
		paddingBytes++
	}
	content.AppendNewBytes(paddingBytes)
	d.contents.Store(content.Version.ID, content)
	return content.Version, content
}

// reserveSize returns false if another version has sizeBytes. Sizes must differ, because the sites count as settled once they list the same sizes.
func (d *document) reserveSize(sizeBytes int64) bool {
	_, isTaken := d.sizes.LoadOrStore(sizeBytes, true)
	return !isTaken
}
