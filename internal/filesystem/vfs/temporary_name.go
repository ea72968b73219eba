package vfs

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
)

// Two sites can create separate files under one temporary name, and the earlier becomes a conflict copy. Its program
// finds it by name, and would rename the other site's file into its document. So for the device that wrote the copy, the
// two names are exchanged in opens and listings, until the copy is renamed or deleted. A program that waits by path looks at
// neither the directory nor the conflict name. Once the device has, or the gateway has restarted, or the other file is gone, the
// exchange ends at savestep.AbandonTimeout.

// maxTemporaryCopyCount bounds the search for the conflict copy of a temporary file.
const maxTemporaryCopyCount = 64

// inspectedCopies holds the save IDs of the conflict copies of temporary files whose devices have listed or opened their conflict names.
type inspectedCopies struct {
	// startTime is when the set was empty, in Unix nanoseconds.
	startTime int64
	saveIDs   sync.Map
}

// findExchangedCopy is findOwnTemporaryCopy for as long as the exchange lasts. isInspected is set for a listing, or a use of the conflict name.
func (v *Volume) findExchangedCopy(view *replica.View, client Client, temporary child, isInspected bool) (*child, error) {
	maxAge := savestep.AbandonTimeout
	if namespace.IsLive(temporary.shown.Version) { // A free name is for the device's next file.
		maxAge = min(localstate.Lifetime, max(maxAge, v.getAge(v.inspectedCopies.startTime)))
	}
	copied, err := v.findOwnTemporaryCopy(view, client, temporary, maxAge)
	if copied == nil {
		return nil, err
	}
	if isInspected {
		v.inspectedCopies.saveIDs.Store(copied.shown.Version.SaveId, true)
	}
	if _, wasInspected := v.inspectedCopies.saveIDs.Load(copied.shown.Version.SaveId); wasInspected {
		return v.findOwnTemporaryCopy(view, client, temporary, savestep.AbandonTimeout)
	}
	return copied, nil
}

// resolveExchangedName returns the file that client gets under the name of target.
func (v *Volume) resolveExchangedName(view *replica.View, client Client, target child) (child, error) {
	exchanged, err := v.findExchangedName(view, client, target, false)
	if err != nil || !exchanged.shown.IsLive() {
		return target, err
	}
	return exchanged, nil
}

// exchangeListedName gives info, an entry of directoryID, the ListedName under which client opens it.
func (v *Volume) exchangeListedName(view *replica.View, client Client, directoryID uint64, info *Info, isListing bool) error {
	if info.IsDirectory {
		return v.setListedDirectoryName(view, client, directoryID, info)
	}
	if original, _ := trimConflictSuffix(info.Name); !namespace.IsSharedTemporary(original) {
		return nil
	}
	listed, err := v.lookUpChild(view, directoryID, info.Name)
	if err != nil {
		return err
	}
	exchanged, err := v.findExchangedName(view, client, listed, isListing)
	if err == nil && exchanged.key != listed.key {
		info.ListedName, err = v.getListedName(view, directoryID, exchanged.name)
	}
	return err
}

// trimConflictSuffix returns name without the part that marks a conflict copy, and whether it has one.
func trimConflictSuffix(name string) (original string, isConflictName bool) {
	stem, suffix, isConflictName := strings.Cut(name, namespace.ConflictMarker)
	_, extension, _ := strings.Cut(suffix, ")")
	return stem + extension, isConflictName
}

// findExchangedName returns the name that is exchanged with target for client, which may have a tombstone, or else target.
func (v *Volume) findExchangedName(view *replica.View, client Client, target child, isListing bool) (_ child, err error) {
	temporary := target
	if original, isConflictName := trimConflictSuffix(target.storedName); isConflictName {
		if !namespace.IsSharedTemporary(original) {
			return target, nil
		}
		if temporary, err = v.lookUpChild(view, target.key.DirectoryID, original); err != nil {
			return target, err
		}
	}
	switch copied, err := v.findExchangedCopy(view, client, temporary, isListing || target.key != temporary.key); {
	case copied == nil:
		return target, err
	case target.key == temporary.key:
		return *copied, nil
	case target.key == copied.key:
		return temporary, nil
	}
	return target, nil
}

// findOwnTemporaryCopy returns the conflict copy of the file that client has put at a temporary name within maxAge, or nil.
// Documents have such names too, so it returns nil if both sites edited one file.
func (v *Volume) findOwnTemporaryCopy(view *replica.View, client Client, temporary child, maxAge time.Duration) (*child, error) {
	if !namespace.IsSharedTemporary(temporary.key.Name) {
		return nil, nil
	}
	return v.findOwnCreateCopy(view, client, temporary, maxAge)
}

// findOwnCreateCopy is findOwnTemporaryCopy for any name.
func (v *Volume) findOwnCreateCopy(view *replica.View, client Client, temporary child, maxAge time.Duration) (*child, error) {
	shown, site := temporary.shown.Version, v.config.Replica.Site()
	other := namespace.GetLastLive(shown)
	// The later save keeps the name, so the copy is at least as old as shown.
	// If it was renamed before its put, its tombstone has replaced this site's file.
	hidesWinner := other != nil && other.Site == site && shown.IsTombstone && shown.Site != site
	if other == nil || other.Site == site && !hidesWinner || v.getAge(shown.SaveTime) > maxAge {
		return nil, nil
	}
	state, err := localstate.GetNameState(view, temporary.key)
	if err != nil || v.getAge(state.LocalSaveTime).Abs() > maxAge {
		return nil, err
	}
	for number := 1; number <= maxTemporaryCopyCount; number++ {
		copied, err := v.lookUpChild(view, temporary.key.DirectoryID, namespace.ConflictName(temporary.name, site, number))
		version := copied.shown.Version
		if err != nil || version == nil {
			return nil, err
		}
		isContinued := version.Site == site && version.SaveTime >= state.LocalSaveTime
		isSeparateFile := version.Metadata.GetCreationTime() != other.Metadata.GetCreationTime()
		if winnerID := version.Metadata.GetWinnerDocumentId(); hidesWinner {
			isSeparateFile = winnerID != 0 && winnerID != version.Metadata.GetCopiedDocumentId()
		}
		if namespace.IsLive(version) && (version.SaveId == state.LocalSaveId || isContinued) && localstate.IsWrittenBy(version, client) && isSeparateFile {
			return &copied, nil
		}
	}
	return nil, nil
}

// followOwnTemporaryCopy moves the node of h to its conflict copy, if another site has taken its temporary name while it was open.
// It needs the operationLock.
func (h *fileHandle) followOwnTemporaryCopy() {
	if !namespace.IsSharedTemporary(h.openedKey.Name) {
		return
	}
	v, file := h.volume, h.node
	h.updateRecords(func(t *transaction) error {
		if shown, err := file.lookup(t.View); err != nil || namespace.IsLive(shown.Version) || file.isDetached || file.reservesName() {
			return err
		}
		temporary, err := v.lookUpChild(t.View, file.getKey(t.View).DirectoryID, file.name)
		if err != nil {
			return err
		}
		copied, err := v.findOwnTemporaryCopy(t.View, h.client, temporary, localstate.Lifetime)
		if copied != nil {
			t.onCommit(func() {
				v.moveFile(file, copied.key, copied.storedName)
				file.setKnownVersion(copied.shown.Version)
			})
		}
		return err
	})
}

// refuseOtherTemporaryFile fails if h, which is about to rename the file at key, has opened another site's file under the name of
// its own. The exchange has ended for a program that is slow.
func (t *transaction) refuseOtherTemporaryFile(h *fileHandle, key namespace.Key, shown replica.Node) error {
	if h.isExchangedRemoteFile || key != h.openedKey || localstate.IsWrittenBy(shown.Version, h.client) {
		return nil
	}
	copied, err := t.volume.findOwnTemporaryCopy(t.View, h.client, child{key: key, name: shown.Version.Name, shown: shown}, localstate.Lifetime)
	if copied != nil {
		return fmt.Errorf("rename %q, which is another site's, while this client's file is %q: %w", shown.Version.Name, copied.storedName, ErrNotFound)
	}
	return err
}
