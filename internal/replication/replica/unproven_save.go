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
	if isNeeded, err := t.NeedsUnprovenSaveReport(actor, directoryID, name); err != nil || !isNeeded {
		return err
	}
	t.Report(&record.Report{
		Id: getUnprovenSaveID(actor, directoryID, name), Kind: record.Report_KIND_UNPROVEN_SAVE, User: actor.User, DirectoryId: directoryID, Name: name,
		Detail: "saves from this computer, up to a day after this time, may lack edits that another program or computer saved; `sitefs versions` lists those",
	})
	return nil
}

// NeedsUnprovenSaveReport reports whether ReportUnprovenSave would add a report.
func (t *Transaction) NeedsUnprovenSaveReport(actor *record.Author, directoryID uint64, name string) (bool, error) {
	config := &t.replica.config
	existing, err := config.Index.GetReport(getUnprovenSaveID(actor, directoryID, name))
	return config.Runtime.Now().Sub(time.Unix(0, existing.GetTime())).Abs() >= unprovenSaveRenewalAge, err
}

func getUnprovenSaveID(actor *record.Author, directoryID uint64, name string) uint64 {
	return xxhash.Sum64String(fmt.Sprint(record.Report_KIND_UNPROVEN_SAVE, "/", actor.DeviceId, "/", actor.User, "/", directoryID, "/", namespace.FoldName(name)))
}
