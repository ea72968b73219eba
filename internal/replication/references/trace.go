package references

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

const (
	// idleTimeout is the pause between reads that ends a trace.
	idleTimeout = 5 * time.Second
	// A list with fewer than minReferenceCount files does not repay its put. A trace with more than maxReferenceCount is a crawler's.
	minReferenceCount = 8
	maxReferenceCount = 4096
	// maxCandidateCount is how many of a trace's first files may be its document. A file manager or an application may read
	// settings first, which are smaller than minDocumentBytes.
	maxCandidateCount = 3
	minDocumentBytes  = 16 << 10
	// maxHeaderBytes is how much of a file a thumbnailer is expected to read.
	maxHeaderBytes = 64 << 10
)

// trace holds the reads of one Reader since its last pause. Tracker.mu guards it.
type trace struct {
	reader       Reader
	lastReadTime time.Time
	// files is nil once the trace has exceeded its limit.
	files map[namespace.Key]*tracedFile
	// usedFiles has the files for which isUsed holds, in the order in which it began to.
	usedFiles []*tracedFile
	// candidateCount is how many of usedFiles takeCandidates has returned.
	candidateCount      int
	hasMissed, hasEnded bool
	// replay is nil until a list is found.
	replay *replay
}

type tracedFile struct {
	key, formerKey       namespace.Key
	documentID           uint64
	sizeBytes, readBytes int64
	// isUsed is set once more than a header has been read.
	isUsed bool
}

// isMostlyRead reports whether a fetch of the whole file would have cost at most twice the bytes read.
func (f *tracedFile) isMostlyRead() bool { return 2*f.readBytes >= f.sizeBytes }

// addRead discards the trace's files instead of exceeding maxFileCount.
func (t *trace) addRead(read Read, maxFileCount int) {
	t.hasMissed = t.hasMissed || read.IsMiss
	file := t.files[read.Key]
	if file == nil {
		if t.files == nil || len(t.files) >= maxFileCount {
			t.files, t.usedFiles, t.candidateCount = nil, nil, 0
			return
		}
		file = &tracedFile{key: read.Key, formerKey: read.FormerKey, documentID: read.DocumentID}
		t.files[read.Key] = file
	}
	file.sizeBytes, file.readBytes = read.SizeBytes, file.readBytes+read.LengthBytes
	if !file.isUsed && (file.readBytes > maxHeaderBytes || file.isMostlyRead()) {
		file.isUsed, t.usedFiles = true, append(t.usedFiles, file)
	}
}

func (t *trace) listCandidates() []*tracedFile {
	return t.usedFiles[:min(len(t.usedFiles), maxCandidateCount)]
}

// takeCandidates returns, once each, the files whose lists are due to be looked up. A trace without a miss needs no list.
func (t *trace) takeCandidates() []*tracedFile {
	if !t.hasMissed {
		return nil
	}
	candidates := t.listCandidates()[t.candidateCount:]
	t.candidateCount += len(candidates)
	return candidates
}

// buildObservation returns the zero observation if the trace has too few references.
func (t *trace) buildObservation() observation {
	if len(t.usedFiles) <= minReferenceCount {
		return observation{}
	}
	documentIndex := max(0, slices.IndexFunc(t.listCandidates(), func(file *tracedFile) bool { return file.sizeBytes >= minDocumentBytes }))
	list := &record.ReferenceList{}
	for _, file := range t.usedFiles[documentIndex+1:] {
		if file.isMostlyRead() {
			list.References = append(list.References, &record.Reference{DirectoryId: file.key.DirectoryID, Name: file.key.Name, DocumentId: file.documentID})
		}
	}
	if len(list.References) < minReferenceCount {
		return observation{}
	}
	return observation{t.usedFiles[documentIndex].key, list}
}
