package replica

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
)

// A feed update waits for a save's last step at most maxSaveGapPollCount times. A count, unlike a deadline, outlasts a pause of the process.
const maxSaveGapPollCount, saveGapPollInterval = 25, 10 * time.Millisecond

// SaveSteps returns the tracker that labels the changes of this site.
func (r *Replica) SaveSteps() *savestep.Tracker { return &r.saveSteps }

// GetSaveScope returns the scope of the changes that actor makes in a directory.
func GetSaveScope(actor *record.Author, directoryID uint64) savestep.Scope {
	return savestep.Scope{ClientID: getClientID(actor), DirectoryID: directoryID}
}

// AwaitsTemporaryFile is savestep.AwaitsTemporaryFile for the files of the view.
func (v *View) AwaitsTemporaryFile(change *record.Change) bool {
	return savestep.AwaitsTemporaryFile(change, func(key namespace.Key) bool {
		temporary, _ := v.Lookup(key) // An error only ends a hold.
		return namespace.IsLive(temporary.Version)
	})
}

// lockAllAfterSaveGaps is lockAll that first lets the saves finish which have just vacated a name that update gives to another
// site's version. That version would otherwise arrive between their steps, and their common parent could get a conflict copy.
//
// Invariant: the wait decides nothing. Every result is one of a link that is 250 ms slower.
func (r *Replica) lockAllAfterSaveGaps(ctx context.Context, update *index.Update) {
	r.lockAll()
	for count := 0; count < maxSaveGapPollCount && ctx.Err() == nil && slices.ContainsFunc(update.Entries, r.fillsSaveGap); count++ {
		r.unlockAll()
		_ = platform.Sleep(ctx, r.config.Runtime, saveGapPollInterval) // The update is durable, and has to be published anyway.
		r.lockAll()
	}
}

// fillsSaveGap reports whether effect puts another site's version at a name that a save in progress may have vacated. The caller holds mu.
func (r *Replica) fillsSaveGap(effect index.EntryEffect) bool {
	queue := r.pending.queues.get(effect.Key)
	if len(queue) == 0 || !namespace.IsLive(effect.NewVersion) || effect.NewVersion.Site == r.config.Site {
		return false
	}
	last := queue[len(queue)-1]
	if !isTombstone(last) || namespace.IsTemporary(effect.Key.Name) || namespace.IsEphemeral(effect.Key.Name) {
		return false
	}
	isRecent := r.config.Runtime.Now().Sub(time.Unix(0, last.AcceptTime)).Abs() < savestep.SlowStepTimeout
	return isRecent && r.saveSteps.IsNearTemporaryName(last) && isNewHead(effect.New, queue) && !IsOverridden(queue, effect.Old)
}
