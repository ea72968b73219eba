package files

import (
	"cmp"
	"context"
	"time"

	"sitefs/internal/filesystem/vfs"
)

// lossRecordDelay is how long after a cut-off save its writeRecord may be marked as discarded.
const lossRecordDelay = 10 * time.Second

// admitExtension precedes admitChange for a write of data at offset. Where the cut-off save of an overwrite shows whether
// the write resumes it, that overrules the lossGuard and its absence.
func (s *Server) admitExtension(ctx context.Context, o *open, data []byte, offset int64) error {
	checker, isFile := o.handle.(vfs.ResumptionChecker)
	if !isFile {
		return nil
	}
	resumption, cutOffTime := checker.CheckResumption(ctx, data, offset)
	if resumption == vfs.ResumptionProven {
		return cmp.Or(s.admitChange(o, changeOfBytes), errWritesDiscarded) // The guard counts that error too.
	} else if resumption == vfs.ResumptionDisproven && o.guard != nil {
		o.node.mu.Lock()
		defer o.node.mu.Unlock()
		isLastRewrite := !cutOffTime.Add(lossRecordDelay).Before(o.guard.rewriteLossTime) // A later one may have left no cut-off save.
		o.guard.isLifted = o.guard.isLifted || isLastRewrite && o.guard.isLossKnown && !o.guard.mayBeReopen && !o.guard.hasFailed
	}
	return nil
}
