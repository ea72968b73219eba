package uploader

import (
	"slices"
	"time"

	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

const (
	// reusedNameTimeout bounds the delay of a revocation in awaitReusedName.
	reusedNameTimeout = 5 * time.Second
	// reusedNamePollInterval is how often it looks for another site's save meanwhile.
	reusedNamePollInterval = 20 * time.Millisecond
)

// awaitReusedName reports whether change, one of metadata, is a revocation on a renamed file that waits for an earlier
// save at the old name. If that save were stored second, it would count as racing the rename and get the revocation too.
func (u *upload) awaitReusedName(r *replica.Reconciliation, change *record.Change) bool {
	version := r.ResolveNames(getVersion(change))
	if r.FormatVersion() < namespace.FormatVersion3 || !merge.HasPendingRevocation(version.Metadata) {
		return false
	}
	for _, name := range slices.Concat(version.DocumentNames, version.PreviousNames) {
		key := namespace.GetNameKey(name)
		saves := listSinceTombstone(r.GetQueue(key))
		if key == u.task.key || len(saves) == 0 || saves[0].Id > change.Id || !merge.IsSameDocument(getVersion(saves[0]).Metadata, version.Metadata) {
			continue
		}
		// Another site's save needs the revocation before it becomes a conflict copy.
		entry, err := r.GetEntry(key)
		if err != nil || entry.GetSequence() > saves[0].AcceptSequence && entry.Version.Site != getVersion(saves[0]).Site {
			return false
		}
		now := u.config.Runtime.Now()
		if age := now.Sub(u.scheduler.recordBlocked(change, now, false)); age >= 0 && age < reusedNameTimeout {
			u.scheduler.wakeAfterChange(u.task.job, saves[0])
			u.scheduler.wakeAfter(u.task.job, reusedNamePollInterval)
			return true
		}
	}
	return false
}
