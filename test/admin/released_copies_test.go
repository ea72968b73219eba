package admin

import (
	"context"
	"errors"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/checker"
)

// Release 9e351ba can take another office's backup of a file for a save through a moved handle, and then makes a needless
// conflict copy of it. No later gateway can prevent that. See journal/bugs/check-8.md.

// outcomeCollector is a feed.StateMachine that keeps the head of every outcome.
type outcomeCollector struct{ heads []*record.Version }

func (*outcomeCollector) Position() uint64                   { return 0 }
func (*outcomeCollector) BatchHash() []byte                  { return nil }
func (*outcomeCollector) LastApplied(uint64) uint64          { return 0 }
func (*outcomeCollector) LoadSnapshot(context.Context) error { return errors.ErrUnsupported }

func (c *outcomeCollector) ApplyBatches(_ context.Context, batches []*record.Batch, _ []byte) error {
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.Records {
				if head := change.GetOutcome().GetVersion(); head != nil {
					c.heads = append(c.heads, head)
				}
			}
		}
	}
	return nil
}

// listReleasedBackupCopies returns the conflict copies that 9e351ba has made of a backup from before upgradeTime.
func (f *fixture) listReleasedBackupCopies(upgradeTime time.Time) []*record.Version {
	var outcomes outcomeCollector
	log := feed.NewLog(platform.System{}, objectstore.WithPrefix(f.openBucket(), ".sitefs/"), nil, feed.Tuning{})
	require.NoError(f.t, log.Replay(f.t.Context(), &outcomes, math.MaxUint64))
	return slices.DeleteFunc(outcomes.heads, func(head *record.Version) bool {
		isCopyOfBackup := head.ConflictOf != "" && head.MovedFrom.GetName() == head.ConflictOf
		// Later releases set ShownTime in every such copy, and 9e351ba lacks the field.
		return !isCopyOfBackup || head.ShownTime != 0 || head.SaveTime > upgradeTime.UnixNano()
	})
}

// checkUpgradeHistory is checker.Check, except that the two rules for conflict copies do not see those of
// listReleasedBackupCopies. upgradeTime is when the last gateway of 9e351ba had stopped.
func (f *fixture) checkUpgradeHistory(history *checker.History, upgradeTime time.Time) *checker.Result {
	copies, reduced := f.listReleasedBackupCopies(upgradeTime), *history
	reduced.Final = map[string]map[string]checker.FinalFile{}
	for site, files := range history.Final {
		reduced.Final[site] = maps.Clone(files)
		maps.DeleteFunc(reduced.Final[site], func(filePath string, file checker.FinalFile) bool {
			return slices.ContainsFunc(copies, func(copied *record.Version) bool {
				return copied.Name == path.Base(filePath) && copied.Content.GetSize() == file.SizeBytes
			})
		})
	}
	for _, copied := range copies {
		f.t.Logf("release %s has copied a backup of %d bytes to %q", format3Release, copied.Content.GetSize(), copied.Name)
	}
	isAboutCopy := func(violation checker.Violation) bool {
		return violation.Rule == checker.RuleNeedlessConflict || violation.Rule == checker.RuleConflictName
	}
	result := checker.Check(history)
	result.Violations = slices.DeleteFunc(result.Violations, isAboutCopy)
	for _, violation := range checker.Check(&reduced).Violations {
		if isAboutCopy(violation) {
			result.Violations = append(result.Violations, violation)
		}
	}
	return result
}
