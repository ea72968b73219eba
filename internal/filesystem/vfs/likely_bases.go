package vfs

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// These limit the other files that count as bases of a temporary file, since the manifest of each is loaded. The cache
// finds a base that has been read here by its content, unless it is imported.
const (
	maxExaminedNameCount = 2000
	maxSiblingBaseCount  = 32
	maxSiblingBaseBytes  = 8 << 30
)

// newBaseLister lists what file may replace: the earlier versions of its name and, if it is temporary,
// the files that it is most likely to be renamed over.
func (v *Volume) newBaseLister(file *node) cache.BaseLister {
	return func() (bases []*record.Content, isUsable bool) {
		var listedID uint64
		var name string
		err := v.readNode(file, func(view *replica.View) error {
			key := file.getKey(view)
			stored, err := view.GetLastStoredContent(key)
			if err != nil || file.isDetached {
				return err
			}
			bases = append(bases, stored)
			for _, change := range view.GetQueue(key) {
				bases = append(bases, change.GetFile().Version.Content)
			}
			directory, err := view.GetDirectory(key.DirectoryID)
			if namespace.IsTemporary(directory.GetName()) {
				listedID = directory.ParentId
			} else if namespace.IsTemporary(key.Name) {
				listedID = key.DirectoryID
			}
			name, isUsable = key.Name, true
			return err
		})
		if err == nil && listedID != 0 {
			v.config.Replica.PreloadChildren(listedID, "", maxExaminedNameCount)
			err = v.readIn(listedID, func(view *replica.View) error {
				siblings, err := view.List(listedID, "", maxExaminedNameCount)
				bases = append(bases, v.selectSiblingBases(siblings, name)...)
				return err
			})
		}
		return bases, err == nil && isUsable
	}
}

// selectSiblingBases prefers the large files whose name, without its extension, is part of foldedName, then the
// imported ones that have been read here, and then the newest.
func (v *Volume) selectSiblingBases(siblings []replica.Node, foldedName string) (bases []*record.Content) {
	var similar, imported, others []*record.Version
	for _, sibling := range siblings {
		if version := sibling.Version; version.GetContent().GetSize() <= cache.DefaultInlineBytes {
			continue
		} else if stem := namespace.FoldName(strings.TrimSuffix(version.Name, path.Ext(version.Name))); strings.Contains(foldedName, stem) {
			similar = append(similar, version)
		} else if v.config.Cache.HasAdoptedStart(version.Content) {
			imported = append(imported, version)
		} else {
			others = append(others, version)
		}
	}
	slices.SortStableFunc(others, func(first, second *record.Version) int { return cmp.Compare(second.SaveTime, first.SaveTime) })
	var totalBytes int64
	for _, version := range slices.Concat(similar, imported, others) {
		if len(bases) < maxSiblingBaseCount && totalBytes+version.Content.Size <= maxSiblingBaseBytes {
			bases, totalBytes = append(bases, version.Content), totalBytes+version.Content.Size
		}
	}
	return bases
}
