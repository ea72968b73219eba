package vfs

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A program asks whether a directory exists before it makes one, and Linux and macOS ask the same before each save in it. So an
// old name exists only for a client that still has a file open that it had open at the rename. A client that has been told
// that a directory exists may take it for a new one, so it can replace no other file there, and that one with a notice,
// and with a conflict copy if it is still open.
// A new file is reported too.

// maxAliasOpenFileCount bounds DirectoryAlias.OpenFiles for each client.
const maxAliasOpenFileCount = 256

type lookupKey struct {
	directoryID uint64
	user        string
	guid        [16]byte
}

type contestedOpenKey struct {
	device lookupKey
	name   string
}

type contestedOpen struct {
	renameTime int64
	dataID     uint64
}

// oldPathLookups holds the DirectoryAlias.RenameTime of each directory that a device has found by an old path.
type oldPathLookups struct {
	mu          sync.Mutex
	renameTimes map[lookupKey]int64
	// createdKeys holds the latest names that each device has created there, while a task of reportMistakenCreate watches them.
	createdKeys map[lookupKey][]namespace.Key
	// contestedOpens holds each file that a device has opened there for a change while it had that open from before the rename.
	contestedOpens map[contestedOpenKey]contestedOpen
}

func (l *oldPathLookups) addLookup(client Client, directoryID uint64, renameTime int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.renameTimes == nil {
		l.renameTimes, l.createdKeys = map[lookupKey]int64{}, map[lookupKey][]namespace.Key{}
		l.contestedOpens = map[contestedOpenKey]contestedOpen{}
	}
	l.renameTimes[lookupKey{directoryID, client.User, client.GUID}] = renameTime
}

func makeContestedOpenKey(client Client, key namespace.Key) contestedOpenKey {
	return contestedOpenKey{lookupKey{key.DirectoryID, client.User, client.GUID}, key.Name}
}

// addContestedOpen requires an earlier addLookup.
func (l *oldPathLookups) addContestedOpen(client Client, target location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.contestedOpens[makeContestedOpenKey(client, target.key)] = contestedOpen{target.alias.RenameTime, namespace.GetDataID(target.shown.Version)}
}

func (l *oldPathLookups) hasContestedOpen(client Client, key namespace.Key, version *record.Version) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	open, exists := l.contestedOpens[makeContestedOpenKey(client, key)]
	return exists && open.dataID == namespace.GetDataID(version)
}

// addCreatedKey reports whether no task watches the names of device yet.
func (l *oldPathLookups) addCreatedKey(device lookupKey, key namespace.Key) (isFirst bool) {
	const maxKeyCount = 16
	l.mu.Lock()
	defer l.mu.Unlock()
	keys, isWatched := l.createdKeys[device]
	if !slices.Contains(keys, key) {
		l.createdKeys[device] = append(keys[max(0, len(keys)+1-maxKeyCount):], key)
	}
	return !isWatched
}

// takeCreatedKeys returns the names of device, or ends their watch if there are none.
func (l *oldPathLookups) takeCreatedKeys(device lookupKey) []namespace.Key {
	l.mu.Lock()
	defer l.mu.Unlock()
	keys := l.createdKeys[device]
	if l.createdKeys[device] = nil; len(keys) == 0 {
		delete(l.createdKeys, device)
	}
	return keys
}

func (l *oldPathLookups) hasLookup(client Client, directoryID uint64, renameTime int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	recordedTime, exists := l.renameTimes[lookupKey{directoryID, client.User, client.GUID}]
	return exists && recordedTime == renameTime
}

// removeEnded forgets the lookups through any alias that is not among aliases.
func (l *oldPathLookups) removeEnded(aliases map[namespace.Key]*record.DirectoryAlias) {
	isCurrent := map[int64]bool{}
	for _, alias := range aliases {
		isCurrent[alias.RenameTime] = true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.renameTimes, func(_ lookupKey, renameTime int64) bool { return !isCurrent[renameTime] })
	maps.DeleteFunc(l.contestedOpens, func(_ contestedOpenKey, open contestedOpen) bool { return !isCurrent[open.renameTime] })
}

// listAliasOpenFiles returns the files beneath alias that client had open at the rename.
func listAliasOpenFiles(alias *record.DirectoryAlias, client Client) (keys []namespace.Key) {
	for _, file := range alias.OpenFiles {
		if localstate.MatchesClient(file.Client, client) {
			keys = append(keys, namespace.Key{DirectoryID: file.DirectoryId, Name: file.Name})
		}
	}
	return keys
}

// listAliasDocuments returns listAliasOpenFiles, and the documents that the editor's files among those stand for.
func listAliasDocuments(alias *record.DirectoryAlias, client Client) []namespace.Key {
	keys := listAliasOpenFiles(alias, client)
	for _, key := range slices.Clip(keys) {
		if name := getEditedName(key.Name); name != "" {
			keys = append(keys, namespace.Key{DirectoryID: key.DirectoryID, Name: name})
		}
	}
	return keys
}

// getEditedName returns the document of a swap or lock file that an editor keeps open in its place, or "".
func getEditedName(foldedName string) string {
	if name, isLock := strings.CutPrefix(foldedName, ".~lock."); isLock {
		return strings.TrimSuffix(name, "#")
	}
	extension := path.Ext(foldedName)
	if isSwap := len(extension) == 4 && strings.HasPrefix(extension, ".sw") || extension == ".kate-swp"; isSwap && foldedName[0] == '.' {
		return strings.TrimPrefix(strings.TrimSuffix(foldedName, extension), ".")
	}
	return ""
}

// hasHandle reports whether client has the file at key open.
func (v *Volume) hasHandle(client Client, key namespace.Key) bool {
	return slices.ContainsFunc(v.listFiles(key), func(file *node) bool {
		file.mu.Lock()
		defer file.mu.Unlock()
		return slices.ContainsFunc(file.handles, func(h *fileHandle) bool { return localstate.MatchesClient(localstate.EncodeClient(h.client), client) })
	})
}

// answerLookup decides whether client finds target, a directory that it has only asked about by an old path.
func (v *Volume) answerLookup(client Client, target *location) {
	isOpen := func(key namespace.Key) bool { return v.hasHandle(client, key) }
	if target.isAlias && !slices.ContainsFunc(listAliasOpenFiles(target.alias, client), isOpen) {
		target.shown.Directory = nil
		return
	}
	v.oldPathLookups.addLookup(client, target.shown.Directory.Id, target.alias.RenameTime)
}

// mayReplaceAfterLookup reports whether the live file at target belongs to a save that client had begun under the old path.
func (v *Volume) mayReplaceAfterLookup(client Client, target *location) bool {
	version := target.shown.Version
	isDocumentOrBackup := func(document namespace.Key) bool {
		return document == target.key || savestep.IsBackupRename(document, target.key)
	}
	return v.isChangedSinceRename(client, target) || namespace.IsDisposable(target.key.Name, version) || slices.ContainsFunc(listAliasDocuments(target.alias, client), isDocumentOrBackup)
}

// reportMistakenCreate reports the renamed directory if the name at target, which client is creating after a lookup, outlasts a
// save. A temporary file can have any name, so its create is also that of a copy into a new directory.
func (v *Volume) reportMistakenCreate(client Client, target *location) {
	isNamedAfter := func(document namespace.Key) bool {
		return document.DirectoryID == target.key.DirectoryID && strings.Contains(target.key.Name, document.Name) || savestep.IsBackupRename(document, target.key)
	}
	isAuxiliary := namespace.IsEphemeral(target.key.Name) || namespace.IsTemporary(target.key.Name)
	if isAuxiliary || v.isChangedSinceRename(client, target) || slices.ContainsFunc(listAliasDocuments(target.alias, client), isNamedAfter) {
		return
	}
	alias, device := target.alias, lookupKey{target.alias.DirectoryId, client.User, client.GUID}
	if !v.oldPathLookups.addCreatedKey(device, target.key) {
		return
	}
	v.background.Go(func() error {
		for {
			keys := v.oldPathLookups.takeCreatedKeys(device)
			if len(keys) == 0 || platform.Sleep(v.lifetime, v.config.Runtime, savestep.SlowStepTimeout) != nil {
				return nil
			}
			v.updateRecords(func(t *transaction) error { return t.reportCreatedFile(device, alias, keys) })
		}
	})
}

// reportCreatedFile reports the first of keys that is live. Those that are still open are watched again.
func (t *transaction) reportCreatedFile(device lookupKey, alias *record.DirectoryAlias, keys []namespace.Key) error {
	for _, key := range keys {
		shown, err := t.Lookup(key)
		directory, directoryErr := t.GetDirectory(alias.DirectoryId)
		if err = errors.Join(err, directoryErr); err != nil || directory == nil {
			return err
		}
		if t.volume.findFile(key) != nil {
			t.volume.oldPathLookups.addCreatedKey(device, key)
		} else if shown.IsLive() {
			t.Report(&record.Report{
				Id: namespace.DeriveFileID(uint64(alias.RenameTime), namespace.NewKey(directory.Id, device.user)), Kind: record.Report_KIND_VOID_MOVE,
				User: device.user, DirectoryId: directory.ParentId, Name: directory.Name,
				Detail: fmt.Sprintf("%q, and perhaps more, was created here by the former name %q, and may be meant for a new directory", key.Name, alias.Name),
			})
			return nil
		}
	}
	return nil
}

func (v *Volume) isChangedSinceRename(client Client, target *location) bool {
	version := target.shown.Version
	return version.GetUser() == client.User && version.GetSite() == v.config.Replica.Site() && version.SaveTime > target.alias.RenameTime
}

// isDocumentOfRename reports whether target is a file that client had open at the rename, and has not changed since.
func (v *Volume) isDocumentOfRename(client Client, target *location) bool {
	version := target.shown.Version
	isOwnEditorFile := getEditedName(target.key.Name) != "" && localstate.IsWrittenBy(version, client)
	return namespace.IsLive(version) && !isOwnEditorFile && !namespace.IsDisposable(target.key.Name, version) && !v.isChangedSinceRename(client, target) &&
		slices.Contains(listAliasDocuments(target.alias, client), target.key)
}

// reportMistakenOpen makes a notice for the file at target. An editor's save and a copy into a new directory send the same requests.
func (v *Volume) reportMistakenOpen(client Client, target location) {
	if v.hasHandle(client, target.key) {
		v.oldPathLookups.addContestedOpen(client, target)
	}
	replaced := staleness.Replacement{Client: client, DirectoryID: target.key.DirectoryID, Version: target.shown.Version}
	v.background.Go(func() error { // The caller has a view.
		v.updateRecordsIn(replaced.DirectoryID, func(t *transaction) error {
			return t.applyDecision(conflict.DecideCollision(replaced.Version, true), replaced)
		})
		return nil
	})
}

// openFileIndex holds the open files beneath each directory, for one batch of remote changes.
type openFileIndex struct{ childIDs map[uint64][]uint64 }

// listOpenNodesBeneath builds x at its first call, which costs one walk to the root for each directory that is or has an open node.
func (x *openFileIndex) listOpenNodesBeneath(v *Volume, view *replica.View, ancestorID uint64) (files, directories []*node, err error) {
	if x.childIDs == nil {
		v.tableMu.Lock()
		directoryIDs := slices.AppendSeq(slices.Collect(maps.Keys(v.files)), maps.Keys(v.directories))
		v.tableMu.Unlock()
		slices.Sort(directoryIDs)
		x.childIDs = map[uint64][]uint64{}
		isLinked := map[uint64]bool{namespace.RootID: true, 0: true}
		for _, id := range directoryIDs {
			for !isLinked[id] {
				directory, err := view.GetRemovedDirectory(id)
				if err != nil {
					x.childIDs = nil
					return nil, nil, err
				}
				isLinked[id], x.childIDs[directory.ParentId] = true, append(x.childIDs[directory.ParentId], id)
				id = directory.ParentId
			}
		}
	}
	for ids := []uint64{ancestorID}; len(ids) > 0; ids = append(ids[1:], x.childIDs[ids[0]]...) {
		files = append(files, v.listOpenChildren(ids[0])...)
		if open := v.findDirectory(ids[0]); open != nil && ids[0] != ancestorID {
			directories = append(directories, open)
		}
	}
	return files, directories, nil
}
