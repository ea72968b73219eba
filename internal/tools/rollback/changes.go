// Package rollback names the changes that a gateway's index has and a restored or rolled-back bucket lacks, and copies the
// content of those that the gateway has cached.
package rollback

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// The kinds of Change.
const (
	KindSave       = "save"
	KindDelete     = "delete"
	KindRename     = "rename"
	KindAccess     = "access"
	KindAttributes = "attributes"
	KindDirectory  = "directory"
)

// Change is the last change of one kind to a file or directory.
type Change struct {
	Kind string `json:"kind"`
	// Path is the gateway's. That of a directory ends with a slash.
	Path string `json:"path"`
	// RestoredPath is where the bucket has the file or directory, if that is not Path.
	RestoredPath string `json:"restored_path,omitempty"`
	// User, Site and Time are omitted if the index does not record them.
	User string    `json:"user,omitempty"`
	Site string    `json:"site,omitempty"`
	Time time.Time `json:"time,omitzero"`
	// CopyPath is the file that holds the content of a save, if that was cached.
	CopyPath string `json:"copy_path,omitempty"`

	saved *record.Version
}

func convertTime(unixNanoseconds int64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanoseconds).UTC()
}

// comparison finds the changes of own that restored lacks. restored may have later ones of its own.
type comparison struct {
	own, restored *stored.Volume
	// commonSequence is a position up to which the feeds of the two agree.
	commonSequence uint64
	visit          func(Change) error
}

// visitChanges reads both indexes twice, in order. It calls onRow for each name that it reads.
func visitChanges(ctx context.Context, own, restored *stored.Volume, onRow func(), visit func(Change) error) (err error) {
	c := comparison{own: own, restored: restored, visit: visit}
	if c.commonSequence, err = own.Index.FindCommonSequence(ctx, restored.Index, onRow); err != nil {
		return err
	}
	if err := own.Index.VisitDifferentDirectories(ctx, restored.Index, c.compareDirectory); err != nil {
		return err
	}
	return own.Index.VisitDifferentEntries(ctx, restored.Index, onRow, c.compareEntry)
}

// report visits each of changes with paths. restoredPath may be empty.
func (c *comparison) report(path, restoredPath string, changes ...Change) error {
	for _, change := range changes {
		if change.Path = path; restoredPath != path {
			change.RestoredPath = restoredPath
		}
		if err := c.visit(change); err != nil {
			return err
		}
	}
	return nil
}

func newVersionChange(kind string, version *record.Version) Change {
	return Change{Kind: kind, User: version.User, Site: version.Site, Time: convertTime(namespace.GetAcceptTime(version))}
}

func (c *comparison) compareEntry(key namespace.Key) error {
	own, ownErr := c.own.Index.GetEntry(key)
	restored, restoredErr := c.restored.Index.GetEntry(key)
	if err := cmp.Or(ownErr, restoredErr); err != nil {
		return err
	}
	version, isRestoredLive := own.GetVersion(), namespace.IsLive(restored.GetVersion())
	isLater := own.GetSequence() > c.commonSequence && version.GetSaveId() != restored.GetVersion().GetSaveId()
	var changes []Change
	var err error
	switch {
	case own == nil && restored.Sequence <= c.commonSequence: // gc has removed the tombstone.
		changes = []Change{{Kind: KindDelete}}
	case !namespace.IsLive(version):
		if !isLater || !isRestoredLive {
			return nil
		}
		if isReported, err := c.isReportedAsRename(restored, version.MovedTo); isReported || err != nil {
			return err
		}
		if err := c.reportMovedAccess(restored, version.MovedTo); err != nil {
			return err
		}
		changes = []Change{newVersionChange(KindDelete, version)}
	case !isLater || namespace.HaveSameContent(version, restored.GetVersion()):
		if !isRestoredLive {
			return nil
		}
		changes = listMetadataChanges(version.Metadata, restored.Version.Metadata)
		if changeTime := version.Metadata.GetChangeTime(); version.Name != restored.Version.Name && changeTime > restored.Version.Metadata.GetChangeTime() {
			changes = append(changes, Change{Kind: KindRename, Time: namespace.ConvertFromFileTime(changeTime).UTC()}) // Only the spelling differs.
		}
	default:
		if changes, restored, err = c.listSaveChanges(version, restored); err != nil {
			return err
		}
	}
	if len(changes) == 0 {
		return nil
	}
	var restoredPath string
	if namespace.IsLive(restored.GetVersion()) {
		restoredPath, restoredErr = c.restored.GetChildPath(restored.DirectoryId, restored.Version.Name)
	}
	path, err := c.own.GetChildPath(key.DirectoryID, cmp.Or(version.GetName(), restored.GetVersion().GetName()))
	if err = cmp.Or(err, restoredErr); err != nil {
		return err
	}
	return c.report(path, restoredPath, changes...)
}

// listSaveChanges describes a live version whose content its name lacks in the bucket, where that has the entry replaced.
// base is the entry in the bucket that version continues, or nil.
func (c *comparison) listSaveChanges(version *record.Version, replaced *record.Entry) (changes []Change, base *record.Entry, err error) {
	if base, err = c.findRenameSource(version); base != nil {
		return append(listMetadataChanges(version.Metadata, base.Version.Metadata), newVersionChange(KindRename, version)), base, nil
	}
	author := namespace.GetAuthor(version)
	changes = []Change{{Kind: KindSave, User: author.User, Site: author.Site, Time: convertTime(namespace.GetAuthorTime(version)), saved: version}}
	if namespace.IsLive(replaced.GetVersion()) {
		changes = append(changes, listAccessChanges(version.Metadata, replaced.Version.Metadata)...)
	}
	return changes, replaced, err
}

// findRenameSource returns the entry in the bucket that version was renamed from, or nil if its content has changed too.
func (c *comparison) findRenameSource(version *record.Version) (*record.Entry, error) {
	from := version.GetMovedFrom()
	if from == nil {
		return nil, nil
	}
	source, err := c.restored.Index.GetEntry(namespace.NewKey(from.DirectoryId, from.Name))
	if !namespace.HaveSameContent(version, source.GetVersion()) {
		return nil, err
	}
	return source, nil
}

// isReportedAsRename reports whether the file at movedTo, which may be nil, has a rename from restored among its changes.
func (c *comparison) isReportedAsRename(restored *record.Entry, movedTo *record.FileName) (bool, error) {
	if movedTo == nil {
		return false, nil
	}
	key := namespace.NewKey(movedTo.DirectoryId, movedTo.Name)
	destination, ownErr := c.own.Index.GetEntry(key)
	replaced, restoredErr := c.restored.Index.GetEntry(key)
	source, err := c.findRenameSource(destination.GetVersion())
	isReported := source != nil && namespace.GetEntryKey(source) == namespace.GetEntryKey(restored) && !namespace.HaveSameContent(destination.Version, replaced.GetVersion())
	return isReported, cmp.Or(ownErr, restoredErr, err)
}

// reportMovedAccess visits the access change of the file of restored, if it was moved and is not reported as a rename.
// It follows the tombstones from movedTo, which may be nil.
func (c *comparison) reportMovedAccess(restored *record.Entry, movedTo *record.FileName) error {
	for isVisited := map[namespace.Key]bool{}; movedTo != nil && !isVisited[namespace.GetNameKey(movedTo)]; {
		key := namespace.GetNameKey(movedTo)
		isVisited[key] = true
		moved, err := c.own.Index.GetEntry(key)
		if err != nil {
			return err
		}
		if movedTo = moved.GetVersion().GetMovedTo(); !namespace.IsLive(moved.GetVersion()) {
			continue
		}
		path, ownErr := c.own.GetChildPath(key.DirectoryID, moved.Version.Name)
		restoredPath, restoredErr := c.restored.GetChildPath(restored.DirectoryId, restored.Version.Name)
		if err := cmp.Or(ownErr, restoredErr); err != nil {
			return err
		}
		return c.report(path, restoredPath, listAccessChanges(moved.Version.Metadata, restored.Version.Metadata)...)
	}
	return nil
}

// listAccessChanges returns the change that gave own its security descriptor, unless restored has or follows that.
func listAccessChanges(own, restored *record.Metadata) []Change {
	if bytes.Equal(own.GetSecurityDescriptor(), restored.GetSecurityDescriptor()) {
		return nil
	}
	change, last := Change{Kind: KindAccess, Time: convertTime(own.GetSecurityStamp())}, &record.AccessChange{}
	if changes := own.GetAccessChanges(); len(changes) > 0 {
		last = changes[len(changes)-1]
	}
	isLast := func(other *record.AccessChange) bool { return other.Stamp == last.Stamp }
	if own.GetSecurityStamp() < restored.GetSecurityStamp() && (last.Stamp == 0 || slices.ContainsFunc(restored.AccessChanges, isLast)) {
		return nil
	}
	change.User, change.Site = last.User, last.Site
	return []Change{change}
}

func listMetadataChanges(own, restored *record.Metadata) []Change {
	changes := listAccessChanges(own, restored)
	areEqual := own.GetAttributes() == restored.GetAttributes() && bytes.Equal(own.GetExtendedAttributes(), restored.GetExtendedAttributes())
	if !areEqual && own.GetAttributesStamp() > restored.GetAttributesStamp() {
		changes = append(changes, Change{Kind: KindAttributes, Time: convertTime(own.AttributesStamp)})
	}
	return changes
}

func (c *comparison) compareDirectory(id uint64) error {
	own, ownErr := c.own.Index.GetDirectory(id)
	restored, restoredErr := c.restored.Index.GetDirectory(id)
	if err := cmp.Or(ownErr, restoredErr); err != nil || own.IsRemoved && (restored == nil || restored.IsRemoved) {
		return err
	}
	path, err := c.own.GetChildPath(id, "")
	if err != nil {
		return err
	}
	if restored == nil {
		return c.report(path+"/", "", Change{Kind: KindDirectory, Site: own.Site, Time: namespace.ConvertFromFileTime(own.Metadata.GetCreationTime()).UTC()})
	}
	restoredPath, err := c.restored.GetChildPath(id, "")
	if err != nil {
		return err
	}
	changes, err := c.listDirectoryChanges(own, restored)
	return cmp.Or(err, c.report(path+"/", restoredPath+"/", changes...))
}

func (c *comparison) listDirectoryChanges(own, restored *record.Directory) ([]Change, error) {
	if own.IsRemoved {
		return []Change{{Kind: KindDelete, User: own.RemovedBy, Time: convertTime(own.RemovalTime)}}, nil
	}
	changes := listMetadataChanges(own.Metadata, restored.Metadata)
	if !slices.EqualFunc(own.Streams, restored.Streams, func(a, b *record.InlineStream) bool { return a.Name == b.Name && bytes.Equal(a.Data, b.Data) }) &&
		!slices.ContainsFunc(changes, func(change Change) bool { return change.Kind == KindAttributes }) {
		changes = append(changes, Change{Kind: KindAttributes, Time: convertTime(own.Metadata.GetAttributesStamp())})
	}
	if own.ParentId == restored.ParentId && own.Name == restored.Name || own.LastMoveId == 0 {
		return changes, nil
	}
	if isRestored, err := c.restored.Index.HasOperationID(own.LastMoveId); isRestored || err != nil {
		return changes, err
	}
	rename := Change{Kind: KindRename, Site: own.Site, Time: convertTime(own.MoveTime)}
	locations, err := c.own.Index.ListFormerLocations(namespace.NewKey(restored.ParentId, restored.Name))
	for _, location := range locations {
		if location.DirectoryId == own.Id && location.EndTime == own.MoveTime {
			rename.User = location.MovedBy
		}
	}
	return append(changes, rename), err
}
