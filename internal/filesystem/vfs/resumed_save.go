package vfs

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A file server keeps the written part of an interrupted overwrite, so a program resumes its copy at the file's size. Here
// the file has its previous version, whose end that write would extend. An append sends the same requests, but a resumed
// copy repeats the bytes that the cut-off save has at that offset.

const (
	// minResumedBytes is how many equal bytes show a resumed copy.
	minResumedBytes = 16
	// maxResumptionCheckBytes bounds each read of a comparison.
	maxResumptionCheckBytes = 64 << 10
)

// Resumption says whether a write continues a cut-off overwrite.
type Resumption int

// Kinds of Resumption.
const (
	ResumptionUnknown Resumption = iota
	// ResumptionProven means that the write would join the end of the cut-off save to other bytes.
	ResumptionProven
	// ResumptionDisproven means that the write has other bytes than the cut-off save.
	ResumptionDisproven
)

// ResumptionChecker is implemented by the handles of live files.
type ResumptionChecker interface {
	// CheckResumption compares a write of data at offset with the user's last cut-off overwrite of the file, and returns the time of that.
	CheckResumption(ctx context.Context, data []byte, offset int64) (Resumption, time.Time)
}

type cutOffOverwriteKey struct {
	fileID uint64
	user   string
}

// cutOffOverwriteIndex has the last cut-off overwrite of each file and user. It retains no content.
type cutOffOverwriteIndex struct {
	mu     sync.Mutex
	drafts map[cutOffOverwriteKey]*record.Draft
}

func getCutOffOverwriteKey(draft *record.Draft) cutOffOverwriteKey {
	return cutOffOverwriteKey{draft.Version.GetMetadata().GetFileId(), draft.Version.GetUser()}
}

func (x *cutOffOverwriteIndex) addDraft(draft *record.Draft) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.drafts == nil {
		x.drafts = map[cutOffOverwriteKey]*record.Draft{}
	}
	if key := getCutOffOverwriteKey(draft); draft.WasTruncated && draft.Version.SaveTime >= x.drafts[key].GetVersion().GetSaveTime() {
		x.drafts[key] = draft
	}
}

func (x *cutOffOverwriteIndex) removeDraft(key cutOffOverwriteKey, id uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.drafts[key].GetId() == id {
		delete(x.drafts, key)
	}
}

// findDraft may return nil.
func (x *cutOffOverwriteIndex) findDraft(key cutOffOverwriteKey) *record.Draft {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.drafts[key]
}

func (h *fileHandle) CheckResumption(ctx context.Context, data []byte, offset int64) (Resumption, time.Time) {
	v := h.volume
	base, indexed := h.findResumableSave(offset, offset+int64(len(data)))
	if indexed == nil {
		return ResumptionUnknown, time.Time{}
	}
	defer v.config.Cache.Release(base.Content)
	cutOff, release, err := v.HoldCutOffSave(indexed.Id)
	if err != nil {
		return ResumptionUnknown, time.Time{}
	}
	defer release()
	return v.compareWithCutOffSave(ctx, base, cutOff.Version, data, offset), time.Unix(0, cutOff.Version.SaveTime)
}

// findResumableSave returns the retained base of h and a longer cut-off overwrite of it, if a write of [start, end) is the one
// that extends that base, and the session has replaced none of it. Otherwise it returns nil.
func (h *fileHandle) findResumableSave(start, end int64) (base *record.Version, cutOff *record.Draft) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	b := h.branch
	if b == nil || b.isNew || b.flushed != nil || !h.isDataStream() || h.isClosed {
		return nil, nil
	}
	base = b.base.Version
	size := namespace.DataSize(base)
	if start == 0 || start > size || end <= size {
		return nil, nil
	}
	cutOff = h.volume.recovery.cutOffOverwrites.findDraft(cutOffOverwriteKey{base.Metadata.GetFileId(), h.client.User})
	// A rename has another data ID, which a later change of a named stream or of the metadata keeps.
	mayBeRenamed := base.MovedFrom != nil || namespace.GetDataID(base) != base.SaveId
	mayBeOverwritten := cutOff.GetOverwrittenDataId() == namespace.GetDataID(base) || mayBeRenamed
	if cutOff == nil || !mayBeOverwritten || namespace.DataSize(cutOff.Version) <= size || len(h.session.evidence.written.Clip(size)) > 0 {
		return nil, nil
	}
	h.volume.config.Cache.Retain(base.Content)
	return base, cutOff
}

// compareWithCutOffSave takes a write that extends base, which is shorter than cutOff.
func (v *Volume) compareWithCutOffSave(ctx context.Context, base, cutOff *record.Version, data []byte, offset int64) Resumption {
	hasFailed := false
	readRange := func(version *record.Version, start, end int64) []byte {
		buffer := make([]byte, end-start)
		count, _ := v.config.Cache.ReadAt(ctx, version.Content, buffer, start)
		hasFailed = hasFailed || count < len(buffer)
		return buffer
	}
	size := namespace.DataSize(base)
	repeated, added := data[:size-offset], data[size-offset:]
	lost := readRange(cutOff, size, min(size+int64(len(added)), size+maxResumptionCheckBytes, namespace.DataSize(cutOff)))
	for index, value := range lost {
		if value != added[index] && value != 0 && !hasFailed { // A write that had not arrived has left zeros.
			return ResumptionDisproven
		}
	}
	isMatch := len(lost) >= minResumedBytes && bytes.Equal(lost, added[:len(lost)]) && slices.Max(lost) > 0
	if !isMatch || !bytes.Equal(repeated, readRange(base, offset, size)) { // A cache writes whole pages back.
		return ResumptionUnknown
	}
	for _, start := range []int64{0, max(0, size-maxResumptionCheckBytes)} {
		end := min(size, start+maxResumptionCheckBytes)
		if !bytes.Equal(readRange(base, start, end), readRange(cutOff, start, end)) && !hasFailed {
			return ResumptionProven
		}
	}
	return ResumptionUnknown
}
