package vfs

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// An alias is the old name of a directory that another site renamed. It is unlisted, and works only
// for admitted clients: those that had a file open beneath it, or that saved by the old path.
// It serves the saves of files. It cannot be listed, gets subdirectories only from its former users, and gives way to a new name.

func (v *Volume) loadAliases() error {
	return v.read(func(view *replica.View) error {
		return localstate.Scan(view, []byte{localstate.AliasTable}, func(_ []byte, alias *record.DirectoryAlias) {
			v.aliases[namespace.Key{DirectoryID: alias.ParentId, Name: alias.Name}] = alias
		})
	})
}

// findAlias returns the alias at key, or nil. One that addAlias has yet to make admits no client.
func (v *Volume) findAlias(view *replica.View, key namespace.Key) *record.DirectoryAlias {
	alias := v.aliases[key]
	if moved := view.FindUndeliveredMove(key); moved != nil && moved.Id != alias.GetDirectoryId() {
		return &record.DirectoryAlias{DirectoryId: moved.Id}
	}
	return alias
}

func isAdmitted(alias *record.DirectoryAlias, client Client) bool {
	return slices.ContainsFunc(alias.Clients, func(identity *record.ClientIdentity) bool { return localstate.MatchesClient(identity, client) })
}

// followAlias makes result show the renamed directory if client is admitted or shouldAdmit is set.
func followAlias(view *replica.View, alias *record.DirectoryAlias, client Client, shouldAdmit bool, result *location) (err error) {
	if !isAdmitted(alias, client) {
		if !shouldAdmit {
			return nil
		}
		result.usedAliases = append(result.usedAliases, result.key)
	}
	result.isAlias, result.alias = true, alias
	if result.shown.Directory, err = view.GetDirectory(alias.DirectoryId); result.shown.Directory == nil && err == nil {
		result.shown.Directory, err = view.GetRemovedDirectory(alias.DirectoryId) // It may hold further aliases.
	}
	return err
}

// restrictOldPath keeps an open that is no step of a file's save from reaching a renamed directory.
func (v *Volume) restrictOldPath(view *replica.View, client Client, target *location, options OpenOptions) error {
	mayChange := options.Create || options.IsForCreate || options.IsForRemoval || options.IsForSave
	if target.isOldPath && target.followsLookup && mayChange && options.Stream == "" && v.isDocumentOfRename(client, target) {
		v.reportMistakenOpen(client, *target)
	}
	if target.isOldPath && target.followsLookup && (options.Create || options.IsForCreate) && !target.shown.IsLive() {
		v.reportMistakenCreate(client, target)
	}
	isLookup := target.shown.Directory != nil && !mayChange && options.Stream == ""
	switch {
	case !target.isOldPath:
	case isLookup:
		v.answerLookup(client, target)
	case target.isAlias:
		if options.Stream == "" && (options.Create || options.IsForCreate || options.IsForRemoval) {
			target.shown.Directory = nil
		}
	case target.followsLookup && mayChange && namespace.IsLive(target.shown.Version) && !v.mayReplaceAfterLookup(client, target):
		return ErrPathNotFound
	case options.Directory && !target.shown.IsLive() && (namespace.IsTemporary(target.key.Name) || isTemporaryDirectoryName(view, target.key)):
	case options.Directory, target.shown.Directory != nil && len(target.usedAliases) > 0:
		if isEditor, err := hasUsedOldPath(view, client, target); !isEditor { // A save may make a directory for its backup.
			return cmp.Or(err, ErrPathNotFound)
		}
	case options.IsForRemoval && namespace.IsLive(target.shown.Version):
		if isSaveStep, err := v.mayRemoveForSave(view, client, target.child); !isSaveStep {
			return cmp.Or(err, ErrPathNotFound)
		}
	}
	return nil
}

// hasUsedOldPath reports whether the device loaded or saved a file beside target before the rename.
func hasUsedOldPath(view *replica.View, client Client, target *location) (hasUsed bool, err error) {
	suffix := append([]byte("\x00"+client.User+"\x00"), client.GUID[:]...)
	mayMatch := func(localKey, _ []byte) bool { return !hasUsed && bytes.HasSuffix(localKey, suffix) }
	err = localstate.ScanIf(view, localstate.MakeKey(localstate.LoadTable, target.key.DirectoryID), mayMatch, func(_ []byte, loaded *record.LoadRecord) {
		hasUsed = loaded.Time <= target.alias.RenameTime
	})
	return hasUsed, err
}

// mayRemoveForSave reports whether the client's delete or rename of a live file can be a step of a save.
func (v *Volume) mayRemoveForSave(view *replica.View, client Client, file child) (bool, error) {
	_, hasTemporary := v.findTemporaryFile(client, file.key.DirectoryID)
	if hasTemporary || namespace.IsEphemeral(file.key.Name) || namespace.IsTemporary(file.key.Name) && localstate.IsWrittenBy(file.shown.Version, client) {
		return true, nil
	}
	for _, key := range [...]namespace.Key{file.key, savestep.GetRenameSource(file.key.DirectoryID, file.shown.Version)} {
		if found, err := v.staleness.FindRecord(view, key, client, &localstate.Snapshot{Version: file.shown.Version}); err != nil || found.State != conflict.RecordNone {
			return err == nil, err
		}
	}
	return false, nil
}

// keepRemovedParent makes an alias of a removed directory if old paths lead through it.
func (t *transaction) keepRemovedParent(removed *record.Directory) {
	var parent *record.DirectoryAlias
	for _, alias := range t.volume.aliases {
		if alias.ParentId == removed.Id {
			parent = cmp.Or(parent, &record.DirectoryAlias{ParentId: removed.ParentId, Name: namespace.FoldName(removed.Name), DirectoryId: removed.Id})
			parent.Clients, parent.OpenFiles = append(parent.Clients, alias.Clients...), append(parent.OpenFiles, alias.OpenFiles...)
		}
	}
	if parent != nil {
		slices.SortFunc(parent.Clients, func(a, b *record.ClientIdentity) int { return bytes.Compare(record.Encode(a), record.Encode(b)) })
		slices.SortFunc(parent.OpenFiles, func(a, b *record.AliasOpenFile) int { return bytes.Compare(record.Encode(a), record.Encode(b)) })
		t.putAlias(parent)
	} else {
		t.removeAlias(namespace.GetDirectoryKey(removed)) // The name has been reused since an earlier directory left it.
	}
}

// keepRemovedAncestors is keepRemovedParent for directoryID and its ancestors, as far as they are removed and their names are
// unused. A move that arrives in a snapshot has no later events for those removals.
func (v *Volume) keepRemovedAncestors(directoryID uint64) error {
	for range MaxPathDepth {
		var removed *record.Directory
		err := v.read(func(view *replica.View) error {
			directory, err := view.GetRemovedDirectory(directoryID)
			if err != nil || !directory.IsRemoved || directory.Name == "" {
				return err
			}
			key := namespace.GetDirectoryKey(directory)
			shown, err := view.Lookup(key)
			if alias := v.aliases[key]; !shown.IsLive() && (alias == nil || alias.DirectoryId == directory.Id) {
				removed = directory
			}
			return err
		})
		if err != nil || removed == nil {
			return err
		}
		v.updateRecords(func(t *transaction) error {
			t.keepRemovedParent(removed)
			return nil
		})
		directoryID = removed.ParentId
	}
	return nil
}

func (t *transaction) putAlias(alias *record.DirectoryAlias) {
	alias.Time = t.volume.now().UnixNano()
	t.PutRecord(localstate.MakeKey(localstate.AliasTable, alias.ParentId, alias.Name), alias)
	t.onCommit(func() { t.volume.aliases[namespace.Key{DirectoryID: alias.ParentId, Name: alias.Name}] = alias })
}

// removeAlias ends the alias at key, if there is one, because the name is reused.
func (t *transaction) removeAlias(key namespace.Key) {
	if t.volume.aliases[key] != nil {
		t.PutLocal(localstate.MakeKey(localstate.AliasTable, key.DirectoryID, key.Name), nil)
		t.onCommit(func() { delete(t.volume.aliases, key) })
	}
}

func (t *transaction) admitClient(client Client, keys []namespace.Key) {
	for _, key := range keys {
		if alias := t.volume.aliases[key]; alias != nil && !isAdmitted(alias, client) {
			alias = proto.CloneOf(alias)
			alias.Clients = append(alias.Clients, localstate.EncodeClient(client))
			t.putAlias(alias)
		}
	}
}

// addAlias keeps the name of oldDirectory, unless that is in use again, and admits the clients of openFiles, which are beneath it.
func (t *transaction) addAlias(oldDirectory *record.Directory, openFiles []*node) error {
	key := namespace.GetDirectoryKey(oldDirectory)
	// Under a temporary name, a client's delete of its own directory would reach the one that another site has kept.
	if shown, err := t.Lookup(key); err != nil || shown.IsLive() || isTemporaryDirectoryName(t.View, key) {
		t.removeAlias(key)
		return err
	}
	alias := &record.DirectoryAlias{ParentId: oldDirectory.ParentId, Name: namespace.FoldName(oldDirectory.Name), DirectoryId: oldDirectory.Id}
	alias.RenameTime = t.volume.now().UnixNano()
	fileCounts := map[Client]int{}
	for _, file := range openFiles {
		file.mu.Lock()
		for _, handle := range file.handles {
			if !isAdmitted(alias, handle.client) {
				alias.Clients = append(alias.Clients, localstate.EncodeClient(handle.client))
			}
			if fileCounts[handle.client]++; fileCounts[handle.client] <= maxAliasOpenFileCount {
				alias.OpenFiles = append(alias.OpenFiles, &record.AliasOpenFile{Client: localstate.EncodeClient(handle.client), DirectoryId: file.key.DirectoryID, Name: file.key.Name})
			}
		}
		file.mu.Unlock()
	}
	t.putAlias(alias)
	// The feed position is already durable, so the event will not be repeated after a crash.
	t.onCommit(func() {
		v := t.volume
		v.background.Go(func() error {
			_ = v.sync(v.lifetime) // The journal reports its own failure.
			return nil
		})
	})
	return nil
}

func (v *Volume) expireAliases() error {
	return v.removeAliasesIf(func(alias *record.DirectoryAlias) bool { return v.localState.IsExpired(alias.Time) })
}

// removeAliasesIf ends the aliases that isEnded accepts, and those whose names are in use.
func (v *Volume) removeAliasesIf(isEnded func(*record.DirectoryAlias) bool) error {
	return v.update(func(t *transaction) error {
		v.oldPathLookups.removeEnded(v.aliases)
		for _, key := range slices.SortedFunc(maps.Keys(v.aliases), namespace.CompareKeys) {
			if shown, err := t.Lookup(key); err != nil {
				return err
			} else if shown.IsLive() || isEnded(v.aliases[key]) {
				t.removeAlias(key)
			}
		}
		return nil
	})
}
