package pair

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

const (
	// stateFileName has two blocks with the same framed MemberState. They are overwritten in turn, so that
	// one is always intact and a full disk can still record a change of role.
	stateFileName   = "pair-state"
	stateBlockBytes = 8 << 10

	blobDirectory          = "blobs"
	journalMirrorDirectory = "journal-mirror"
)

// The rest of a state directory can be rebuilt, or belongs to one machine.
var (
	replicatedDirectories = []string{"journal", journalMirrorDirectory, blobDirectory}
	replicatedRootFiles   = []string{"unflushed-writes", "blocked-users.json", "blocked-users.json.new", "connections"}
)

func isReplicatedFile(name string) bool {
	return slices.Contains(replicatedRootFiles, name) || fs.ValidPath(name) && slices.Contains(replicatedDirectories, path.Dir(name))
}

func isReplicatedDirectory(name string) bool {
	return name == "." || slices.Contains(replicatedDirectories, name)
}

// slot is a directory that holds a copy. A session fills the unused one, so the old copy lasts until the new one is whole.
type slot string

const (
	rootSlot      slot = "."
	alternateSlot slot = "alternate"
)

func getSlots(state *pairpb.MemberState) (active, unused slot) {
	if state.UsesAlternateSlot {
		return alternateSlot, rootSlot
	}
	return rootSlot, alternateSlot
}

func (s slot) getPath(name string) string { return path.Join(string(s), name) }

// listFiles creates the slot's directories if necessary, and returns the names of its files.
func (s slot) listFiles(disk platform.Disk) (names []string, err error) {
	for _, directory := range append(slices.Clone(replicatedDirectories), ".") {
		if err := disk.MkdirAll(s.getPath(directory)); err != nil {
			return nil, err
		}
		baseNames, err := disk.List(s.getPath(directory))
		if err != nil {
			return nil, err
		}
		for _, baseName := range baseNames {
			if name := path.Join(directory, baseName); isReplicatedFile(name) {
				names = append(names, name)
			}
		}
	}
	return names, nil
}

func (s slot) removeFiles(disk platform.Disk) error {
	names, err := s.listFiles(disk)
	for _, name := range names {
		err = errors.Join(err, disk.Remove(s.getPath(name)))
	}
	return err
}

// removeAbandonedFiles frees an unused slot. It does not create the alternate one, which shows that the member has been a standby.
func (s slot) removeAbandonedFiles(disk platform.Disk) error {
	if names, err := disk.List("."); !slices.Contains(names, string(alternateSlot)) {
		return err
	}
	return s.removeFiles(disk)
}

// clear deletes the slot's files and its local state, without a sync.
func (s slot) clear(disk platform.Disk, state kv.Store) error {
	err := s.removeFiles(disk)
	var batch kv.Batch
	batch.DeleteRange([]byte{0}, []byte{0xff}) // Each key starts with a zero byte or a letter.
	return errors.Join(err, state.Write(&batch))
}

func (s slot) readNextRecordID(disk platform.Disk) (uint64, error) {
	id, err := journal.ReadNextID(slotDisk{disk, s})
	return uint64(id), err
}

// slotDisk is a state directory whose replicated files are those of one slot.
type slotDisk struct {
	platform.Disk
	slot slot
}

func (d slotDisk) resolve(name string) string {
	if isReplicatedFile(name) || isReplicatedDirectory(name) {
		return d.slot.getPath(name)
	}
	return name
}

func (d slotDisk) Create(name string) (platform.File, error) { return d.Disk.Create(d.resolve(name)) }
func (d slotDisk) Open(name string) (platform.File, error)   { return d.Disk.Open(d.resolve(name)) }
func (d slotDisk) Remove(name string) error                  { return d.Disk.Remove(d.resolve(name)) }
func (d slotDisk) MkdirAll(name string) error                { return d.Disk.MkdirAll(d.resolve(name)) }
func (d slotDisk) List(name string) ([]string, error)        { return d.Disk.List(d.resolve(name)) }
func (d slotDisk) SyncDirectory(name string) error           { return d.Disk.SyncDirectory(d.resolve(name)) }

func (d slotDisk) Rename(oldName, newName string) error {
	return d.Disk.Rename(d.resolve(oldName), d.resolve(newName))
}

func (d slotDisk) Link(oldName, newName string) error {
	return d.Disk.Link(d.resolve(oldName), d.resolve(newName))
}

// readState returns nil if the state directory has no intact state file.
func readState(disk platform.Disk) (*pairpb.MemberState, error) {
	file, err := disk.Open(stateFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	for _, offset := range []int64{0, stateBlockBytes} {
		block, state := make([]byte, stateBlockBytes), &pairpb.MemberState{}
		count, _ := file.ReadAt(block, offset) // An unreadable block fails its checksum.
		switch err := record.DecodePrefix(block[:count], state); {
		case errors.Is(err, record.ErrNewerFormat):
			return nil, fmt.Errorf("read %s: %w", stateFileName, err)
		case err == nil && state.Copy != nil:
			state.Copy.IsContinuous = false
			return state, nil
		}
	}
	return nil, nil
}

func writeState(disk platform.Disk, state *pairpb.MemberState) error {
	encoded := record.Encode(state)
	if len(encoded) > stateBlockBytes {
		return fmt.Errorf("%s has %d bytes, expected at most %d", stateFileName, len(encoded), stateBlockBytes)
	}
	file, err := disk.Open(stateFileName)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, offset := range []int64{0, stateBlockBytes} {
		if _, err := file.WriteAt(encoded, offset); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func allocateStateFile(disk platform.Disk) error {
	file, err := disk.Create(stateFileName)
	if err != nil {
		return err
	}
	return errors.Join(file.Allocate(2*stateBlockBytes), file.Close(), disk.SyncDirectory("."))
}

// inspectSlots describes a state directory without a state file: an empty one, that of a single gateway, or
// that of a member which has lost the file. Its journal shares no timeline with any other, so it is never discarded undrained.
func inspectSlots(runtime platform.Runtime, disk platform.Disk) (*pairpb.MemberState, error) {
	names, listErr := disk.List(".")
	rootID, rootErr := rootSlot.readNextRecordID(disk)
	alternateID, alternateErr := alternateSlot.readNextRecordID(disk)
	state := &pairpb.MemberState{UsesAlternateSlot: alternateID > rootID, Copy: &pairpb.Copy{}}
	if max(rootID, alternateID) > 1 {
		state.Copy.History = history{{Id: platform.NewID(runtime)}}
		if state.Copy.IsIndexBehind = slices.Contains(names, string(alternateSlot)); !state.Copy.IsIndexBehind {
			state.Copy.Standing = standingSole // It has never been a standby.
		}
	}
	return state, errors.Join(listErr, rootErr, alternateErr)
}

// IsMemberDirectory reports whether a state directory that lists names has belonged to a pair.
func IsMemberDirectory(names []string) bool {
	return slices.Contains(names, stateFileName) || slices.Contains(names, string(alternateSlot))
}

// hasFormat1Journal reports whether a release from before pairs has used the root slot. It writes no mirrors, whereas
// a session creates them before it copies a record, and clear removes them after the records.
func hasFormat1Journal(disk platform.Disk) (bool, error) {
	names, err := rootSlot.listFiles(disk)
	if err != nil || slices.ContainsFunc(names, func(name string) bool { return path.Dir(name) == journalMirrorDirectory }) {
		return false, err
	}
	id, err := rootSlot.readNextRecordID(disk)
	return id > 1, err
}

// Detach prepares config.Cache.Disk, a state directory that may have belonged to a pair, for a single gateway. It sets
// the disks and the membership of config, and returns the directory that holds the local state.
func Detach(config *site.Config) (directory string, err error) {
	runtime, disk := config.Runtime, config.Cache.Disk
	config.Journal.Disk = disk
	names, err := disk.List(".")
	if !IsMemberDirectory(names) {
		return string(rootSlot), err
	}
	state, err := loadState(runtime, disk)
	if err != nil {
		return "", err
	}
	last, provenance := getTimeline(state.Copy), continuity.ProvenanceUnknown
	if state.Copy.Standing == standingSole {
		provenance = continuity.ProvenanceOwn
	}
	beginTimeline(state, extendHistory(state.Copy, platform.NewID(runtime), last.GetMember(), last.GetEpoch()+1), standingSole)
	active, _ := getSlots(state)
	config.Journal.Disk, config.Cache.Disk = slotDisk{disk, active}, slotDisk{disk, active}
	config.Membership = site.Membership{DiskID: state.DiskId, IsIndexBehind: state.Copy.IsIndexBehind, Provenance: provenance}
	config.Membership.OnRebuilt = func() error {
		markIndexCurrent(state.Copy)
		return writeState(disk, state)
	}
	// This gateway answers collectors for a standby that has nothing of its own.
	departed := site.Disk{ID: state.DepartedDiskId, SupportedFormatVersion: namespace.FormatVersion}
	config.Membership.GetStandby = func() site.Disk { return departed }
	return string(active), writeState(disk, state)
}

// loadState reads the state file, or allocates it. The caller writes the result.
func loadState(runtime platform.Runtime, disk platform.Disk) (*pairpb.MemberState, error) {
	state, err := readState(disk)
	if state == nil && err == nil {
		if state, err = inspectSlots(runtime, disk); err == nil {
			err = allocateStateFile(disk)
		}
	}
	if err != nil {
		return nil, err
	}
	if state.UsesAlternateSlot && state.Copy.Standing == standingSole && !state.IsVersioned {
		// The previous release let a drained former member return to one that knows only the root slot.
		if wasRolledBack, err := hasFormat1Journal(disk); err != nil {
			return nil, err
		} else if wasRolledBack {
			state.UsesAlternateSlot = false
			state.Copy.History = history{{Id: platform.NewID(runtime), Member: getTimeline(state.Copy).GetMember(), Epoch: getTimeline(state.Copy).GetEpoch()}}
		}
	}
	state.IsVersioned = true
	active, _ := getSlots(state)
	state.Copy.NextRecordId, err = active.readNextRecordID(disk)
	return state, err
}
