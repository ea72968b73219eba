package replica

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// unprovenSaveRenewalAge is how old a report of unproven saves is before another save repeats it, so that it does not expire.
const unprovenSaveRenewalAge = 24 * time.Hour

// ReportUnprovenSave carries out conflict.Decision.IsUnproven for a save by actor of name in directoryID.
func (t *Transaction) ReportUnprovenSave(actor *record.Author, directoryID uint64, name string) error {
	if t.FormatVersion() < namespace.FormatVersion4 { // Earlier releases would take it for a conflict that needs action.
		return nil
	}
	const kind = record.Report_KIND_UNPROVEN_SAVE
	config := &t.replica.config
	id := xxhash.Sum64String(fmt.Sprint(kind, "/", actor.DeviceId, "/", actor.User, "/", directoryID, "/", namespace.FoldName(name)))
	existing, err := config.Index.GetReport(id)
	if err != nil || config.Runtime.Now().Sub(time.Unix(0, existing.GetTime())).Abs() < unprovenSaveRenewalAge {
		return err
	}
	t.Report(&record.Report{
		Id: id, Kind: kind, User: actor.User, DirectoryId: directoryID, Name: name,
		Detail: "saves from this computer, up to a day after this time, may lack edits that another program saved; `sitefs versions` lists those",
	})
	return nil
}
