package vfs

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// The name that a new file will have is not known until its save ends. So its packs are also offered to the sites that
// use the files that it may replace. A wrong prediction costs time or push budget (journal/subscriptions.md).

// maxLikelyTargetCount allows for several documents that one device is editing in a directory.
const maxLikelyTargetCount = 3

// likelyTarget is a large file that a new one may replace.
type likelyTarget struct {
	key namespace.Key
	// sharesName is set if the path of the new file contains its name.
	sharesName bool
	// useTime is when the writing device loaded or saved it, or 0.
	useTime, saveTime int64
}

// newPackAnnouncer offers the streamed packs of file to the sites that use it, or work where it will probably end up.
func (v *Volume) newPackAnnouncer(file *node) cache.PackObserver {
	var targetKeys atomic.Pointer[[]string]
	return func(ctx context.Context, chunks []*record.Chunk, endOffset int64, isStored bool) {
		var key namespace.Key
		var relativePath string
		var isTemporary, isNew bool
		err := v.readNode(file, func(view *replica.View) error {
			key = file.getKey(view)
			stored, storedErr := view.GetLastStoredContent(key)
			relativePath, isTemporary, isNew = key.Name, namespace.IsTemporary(key.Name), stored.GetSize() == 0
			directory, err := view.GetDirectory(key.DirectoryID)
			if namespace.IsTemporary(directory.GetName()) {
				key.DirectoryID, relativePath, isTemporary = directory.ParentId, namespace.FoldName(directory.Name)+"/"+key.Name, true
			}
			return cmp.Or(err, storedErr)
		})
		if err != nil || v.config.AnnouncePack == nil {
			return
		}
		if targetKeys.Load() == nil {
			var targets []likelyTarget
			if writer, wasCreated := file.findWriter(); isTemporary || isNew || wasCreated {
				targets = v.listLargeSiblings(key, relativePath, writer)
			}
			targetKeys.Store(new(selectTargetKeys(targets, isTemporary)))
		}
		v.config.AnnouncePack(feed.WithRenameTargets(ctx, *targetKeys.Load()), key.ObjectKey(), chunks, endOffset, isStored)
	}
}

// findWriter returns a client that is writing n, and whether its open created the file.
func (n *node) findWriter() (writer Client, wasCreated bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if index := slices.IndexFunc(n.handles, func(h *fileHandle) bool { return h.hasWritten }); index >= 0 {
		return n.handles[index].client, n.handles[index].wasCreated
	}
	return Client{}, false
}

// listLargeSiblings describes the large files beside key, except for backups and temporary files.
func (v *Volume) listLargeSiblings(key namespace.Key, relativePath string, writer Client) (targets []likelyTarget) {
	v.config.Replica.PreloadChildren(key.DirectoryID, "", maxExaminedNameCount)
	_ = v.readIn(key.DirectoryID, func(view *replica.View) error { // A pack that is not pushed is fetched.
		siblings, err := view.List(key.DirectoryID, "", maxExaminedNameCount)
		for _, sibling := range siblings {
			version := sibling.Version
			target := likelyTarget{key: namespace.NewKey(key.DirectoryID, version.GetName()), saveTime: version.GetSaveTime()}
			if version.GetContent().GetSize() <= cache.DefaultInlineBytes || target.key == key || namespace.IsTemporary(version.Name) || savestep.HasBackupName(version) {
				continue
			}
			loaded, _ := localstate.Get[record.LoadRecord](view, localstate.MakeLoadKey(target.key, writer))
			target.useTime, target.sharesName = loaded.GetTime(), strings.Contains(relativePath, target.key.Name)
			if v.findFile(target.key).isOpenAt(writer) {
				target.useTime = math.MaxInt64
			}
			targets = append(targets, target)
		}
		return err
	})
	return targets
}

// isOpenAt reports whether the device of client has a handle of n, which may be nil.
func (n *node) isOpenAt(client Client) bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.client.IsSameDevice(client) })
}

// selectTargetKeys returns the entry keys of the targets with the best kind of evidence: a shared name, else a use by the
// writing device, else a recent save. A new file whose name is not temporary replaces only one whose name it shares.
func selectTargetKeys(targets []likelyTarget, isTemporary bool) (objectKeys []string) {
	if !isTemporary || slices.ContainsFunc(targets, func(target likelyTarget) bool { return target.sharesName }) {
		targets = slices.DeleteFunc(targets, func(target likelyTarget) bool { return !target.sharesName })
	}
	slices.SortStableFunc(targets, func(a, b likelyTarget) int {
		return cmp.Or(cmp.Compare(b.useTime, a.useTime), cmp.Compare(b.saveTime, a.saveTime))
	})
	for _, target := range targets[:min(len(targets), maxLikelyTargetCount)] {
		if target.useTime != 0 || targets[0].useTime == 0 {
			objectKeys = append(objectKeys, target.key.ObjectKey())
		}
	}
	return objectKeys
}
