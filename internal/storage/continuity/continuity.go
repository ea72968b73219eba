// Package continuity decides whether a gateway has every unsynced write that its predecessor confirmed, and so
// whether clients may go on with their open files.
//
// A write is confirmed once it is in the page cache of this machine and of any standby. An epoch is a sequence of
// processes, on either member of a pair, that has lost no confirmed write. A process continues the epoch of its
// predecessor only with one of three proofs:
//   - The predecessor stopped in order on the same disk, so everything is synced.
//   - It ran on the same disk in the same boot, so the page cache has the rest.
//   - It was the primary of a pair, and this process its synchronous standby.
package continuity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// RunDirectory has an empty file for the current run. A copy of that file has another identity.
const RunDirectory = "runs"

// Provenance is what the owner of a journal knows about it, beyond what the disk shows.
type Provenance int

const (
	// ProvenanceOwn means that no other machine has continued the journal.
	ProvenanceOwn Provenance = iota
	// ProvenanceStandby means that this process has received every write that the journal's last writer confirmed.
	ProvenanceStandby
	// ProvenanceUnknown means that another machine may have confirmed writes that the journal lacks.
	ProvenanceUnknown
)

// Config holds the dependencies of a Tracker. A single gateway sets only the first three.
type Config struct {
	Runtime platform.Runtime
	Journal *journal.Journal
	// Disk is that of Journal.
	Disk       platform.Disk
	Provenance Provenance
	// WaitForStandby returns nil once a standby has the earlier writes to the journal, and with hasFileBytes those
	// to blob files, or cannot continue the epoch without them.
	WaitForStandby func(hasFileBytes bool) error
}

// Tracker is safe for concurrent use.
type Tracker struct {
	config         Config
	isContinuous   bool
	hasPreviousRun bool
	epoch          atomic.Uint64
	// isRecorded says that the journal has run durably. Invariant: nothing is confirmed while it is false, because
	// after a power loss the journal would show the predecessor's orderly stop, or an epoch that has ended.
	isRecorded, isStopping atomic.Bool

	mu  sync.Mutex
	run *record.Run
	// recordIDs are the live records of kind journal.KindRun. isAppended says that the last one equals run.
	recordIDs  []journal.ID
	isAppended bool
}

// Open begins a run. A full disk does not prevent that, but fails Confirm until the run is recorded.
func Open(config Config) (*Tracker, error) {
	t := &Tracker{config: config}
	var previous *record.Run
	err := config.Journal.Replay(journal.KindRun, func(id journal.ID, data []byte) error {
		previous, t.recordIDs = &record.Run{}, append(t.recordIDs, id)
		return record.Decode(data, previous)
	})
	if err != nil {
		return nil, fmt.Errorf("read the previous run: %w", err)
	}
	run := &record.Run{Id: platform.NewID(config.Runtime)}
	run.Epoch = run.Id
	if t.hasPreviousRun = previous != nil; t.hasPreviousRun {
		evidence := t.gatherEvidence(previous)
		if t.isContinuous = evidence.provesContinuity(); t.isContinuous {
			run.Epoch = previous.Epoch
		} else if evidence.isCopy && config.Provenance == ProvenanceOwn {
			if err := CreateCopyMarker(config.Disk); err != nil {
				return nil, err
			}
		}
	}
	identity := createIdentityFile(config.Disk, getRunPath(run.Id))
	run.FileId, run.BootId = identity.FileID, identity.BootID
	t.run = run
	t.epoch.Store(run.Epoch)
	if err := t.recordRun(); err != nil && !errors.Is(err, journal.ErrFull) {
		return nil, err
	}
	return t, nil
}

// evidence relates the previous run to this one.
type evidence struct {
	provenance                                           Provenance
	isSameDisk, isCopy, isSameBoot, isStopped, hasDamage bool
}

func (e evidence) provesContinuity() bool {
	hasOwnWrites := e.provenance == ProvenanceOwn && e.isSameDisk && (e.isStopped || e.isSameBoot)
	return !e.hasDamage && (hasOwnWrites || e.provenance == ProvenanceStandby)
}

func (t *Tracker) gatherEvidence(previous *record.Run) evidence {
	log := t.config.Journal
	identity, _ := t.config.Disk.Identify(getRunPath(previous.Id)) // Without an identity there is no proof.
	return evidence{
		provenance: t.config.Provenance, isStopped: previous.IsStopped,
		isSameDisk: identity.FileID != "" && identity.FileID == previous.FileId,
		isCopy:     identity.FileID != "" && previous.FileId != "" && identity.FileID != previous.FileId,
		isSameBoot: identity.BootID != "" && identity.BootID == previous.BootId,
		hasDamage:  len(log.Damaged()) > 0 || len(log.DamagedSegments()) > 0,
	}
}

func getRunPath(id uint64) string { return fmt.Sprintf("%s/%016x", RunDirectory, id) }

// createIdentityFile returns the zero identity after an error, which leaves the next process without proof.
func createIdentityFile(disk platform.Disk, name string) (identity platform.FileIdentity) {
	if disk.MkdirAll(path.Dir(name)) != nil {
		return identity
	}
	if file, err := disk.Create(name); err != nil || file.Close() != nil {
		return identity
	}
	if disk.StabilizeIdentity(name); disk.SyncDirectory(path.Dir(name)) == nil {
		identity, _ = disk.Identify(name)
	}
	return identity
}

// changeRun appends the changed run. After an error, the next recordRun does.
func (t *Tracker) changeRun(change func(*record.Run)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(t.run)
	t.epoch.Store(t.run.Epoch)
	t.isAppended = false
	t.isRecorded.Store(false)
	_ = t.appendRun()
}

// appendRun requires mu.
func (t *Tracker) appendRun() error {
	if t.isAppended {
		return nil
	}
	t.config.Journal.Retire(t.recordIDs...) // First, so that no later record can survive beside an outdated run.
	ids, err := t.config.Journal.Append(journal.Record{Kind: journal.KindRun, Data: record.Encode(t.run)})
	t.recordIDs, t.isAppended = ids, err == nil
	return err
}

// recordRun makes the run durable, and then removes the files of earlier ones.
func (t *Tracker) recordRun() error {
	t.mu.Lock()
	epoch, ownPath, err := t.run.Epoch, getRunPath(t.run.Id), t.appendRun()
	t.mu.Unlock()
	if err == nil {
		err = t.config.Journal.Sync(context.Background())
	}
	if err != nil {
		return fmt.Errorf("record the run: %w", err)
	}
	t.mu.Lock()
	t.isRecorded.Store(t.isRecorded.Load() || t.run.Epoch == epoch)
	t.mu.Unlock()
	names, _ := t.config.Disk.List(RunDirectory) // A file that remains is empty, and the next run tries again.
	for _, name := range names {
		if other := path.Join(RunDirectory, name); other != ownPath {
			_ = t.config.Disk.Remove(other)
		}
	}
	return nil
}

// IsContinuous reports whether Open had proof that no confirmed write of the previous run is lost.
func (t *Tracker) IsContinuous() bool { return t.isContinuous }

// MayBeImage reports whether the disk, for which no other machine vouches, may be an image from before the end of the previous run.
func (t *Tracker) MayBeImage() bool {
	return t.hasPreviousRun && !t.isContinuous && t.config.Provenance == ProvenanceOwn
}

// IsReplica reports whether the journal was received as a standby. Unconfirmed records may then lack their blob files' bytes.
func (t *Tracker) IsReplica() bool { return t.config.Provenance == ProvenanceStandby }

// GetEpoch returns a value that changes whenever a confirmed write may have been lost.
func (t *Tracker) GetEpoch() uint64 { return t.epoch.Load() }

// EndEpoch begins a new epoch, because another machine may continue the current one. It does not wait for a standby.
func (t *Tracker) EndEpoch() {
	t.changeRun(func(run *record.Run) { run.Epoch = platform.NewID(t.config.Runtime) })
}

// Confirm returns nil once every process that continues the epoch will have the journal's earlier appends and
// retirements, and with hasFileBytes the earlier writes to blob files. That holds for the epoch after its return.
func (t *Tracker) Confirm(hasFileBytes bool) error {
	if err := t.config.Journal.Flush(); err != nil {
		return err
	}
	if wait := t.config.WaitForStandby; wait != nil {
		if err := wait(hasFileBytes); err != nil {
			return err
		}
	}
	switch {
	case t.isStopping.Load():
		return journal.ErrClosed
	case !t.isRecorded.Load():
		return t.recordRun()
	}
	return nil
}

// Stop ends the run. syncFiles must make the confirmed writes to blob files durable.
func (t *Tracker) Stop(syncFiles func() error) error {
	t.isStopping.Store(true)
	err := syncFiles()
	if err == nil {
		t.changeRun(func(run *record.Run) { run.IsStopped = true })
	}
	// The kernel may drop pages that it failed to write, so the boot proves nothing then. Journal.Close reports the error.
	var diskErr *fs.PathError
	if syncErr := t.config.Journal.Sync(context.Background()); errors.As(syncErr, &diskErr) && !errors.Is(syncErr, journal.ErrFull) {
		_ = t.config.Disk.Remove(getRunPath(t.run.Id))
	}
	return err
}
