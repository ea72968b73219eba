package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// fileTimeout bounds the retries for one file. A store that fails for this long ends the restore.
const fileTimeout = time.Minute

// skipError is the reason why one path stays as it is.
type skipError string

func (e skipError) Error() string { return string(e) }

func isSkipped(err error) bool {
	_, isSkip := errors.AsType[skipError](err)
	return isSkip || errors.Is(err, history.ErrExpired) || errors.Is(err, record.ErrCorrupt) || errors.Is(err, objectstore.ErrArchived)
}

// errCollectionStarted means that a collector may have condemned a version since it was selected.
var errCollectionStarted = errors.New("a collection has started")

// restoreFile returns an item without an action if the file is as it should be.
func (j *Job) restoreFile(ctx context.Context, t task) (api.RestoreItem, error) {
	for {
		collectionSequence, err := j.History.GetCollectionSequence()
		if err != nil {
			return api.RestoreItem{}, err
		}
		if item, err := j.tryRestoreFile(ctx, t, collectionSequence); !errors.Is(err, errCollectionStarted) {
			return item, err
		}
	}
}

func (j *Job) tryRestoreFile(ctx context.Context, t task, collectionSequence uint64) (api.RestoreItem, error) {
	parent, child := t.parent, t.child
	entry := child.GetEntry(parent.lineage.GetLive())
	current := entry.GetVersion()
	item := api.RestoreItem{Path: path.Join(parent.path, child.Files[0].Version.Name)}
	if slices.Contains(j.FlushedPaths, item.Path) { // walkPath reports it.
		return item, nil
	}
	found, descriptor, err := j.findStoredTarget(ctx, t, entry)
	target := found.Version
	switch {
	case err != nil:
		return item, err
	case found.HasUnstoredSource && namespace.HaveSameContent(target, current):
		item.Action, item.Detail = api.ActionKeep, describeUnstoredSource(target)
		return item, nil
	case !namespace.IsLive(target) && !namespace.IsLive(current), target.GetSaveId() == current.GetSaveId(), namespace.HaveSameContent(target, current):
		return item, nil
	case !namespace.IsLive(target) && !j.deletesFiles():
		item.Action, item.Detail = api.ActionKeep, "it did not exist at that time"
		return item, nil
	case !namespace.IsLive(target):
		item.Action = api.ActionDelete
		return item, j.replaceFile(parent, child, current, nil, found, collectionSequence)
	}
	item.Action, item.Version = api.ActionRestore, api.NewVersion(target)
	draft := NewDraft(target, target.Name, j.AuthorName)
	if namespace.FoldName(target.Name) != child.FoldedName {
		draft.Name = child.Files[0].Version.Name
	}
	if j.Request.VersionID == "" && target.MovedFrom != nil && history.IsAfter(target, j.Request.At) {
		item.Detail = fmt.Sprintf("it was named %s at that time", target.MovedFrom.Name)
	}
	if found.HasUnstoredSource {
		item.Detail = describeUnstoredSource(target)
	}
	descriptor, revoked, err := j.History.CompareFileAccess(child.Files[0].DirectoryId, cmp.Or(current, getDeleted(child.Files[0].Version)), descriptor)
	if err != nil {
		return item, err
	}
	if j.Request.User != "" { // The present ACL may be that user's.
		_, excluded, err := j.History.CompareFileAccess(found.DirectoryID, target, descriptor)
		if err != nil {
			return item, err
		}
		revoked = append(revoked, slices.DeleteFunc(excluded, func(trustee security.SID) bool { return slices.Contains(revoked, trustee) })...)
		if !namespace.IsLive(current) && j.hasAccessChangeOfUser(target.Metadata) { // runTask reports that of a live file.
			j.recordItem(j.describeAccessChange(item.Path))
		}
	}
	if draft.Metadata.SecurityDescriptor = descriptor; len(revoked) > 0 {
		item.Detail = strings.TrimPrefix(item.Detail+"; "+j.DescribeRevocation(revoked), "; ")
	}
	if namespace.IsLive(current) {
		draft.Metadata.FileId = cmp.Or(current.Metadata.GetFileId(), draft.Metadata.FileId)
		draft.Metadata.CopiedDocumentId, draft.Metadata.WinnerDocumentId = current.Metadata.GetCopiedDocumentId(), current.Metadata.GetWinnerDocumentId()
	}
	return item, j.replaceFile(parent, child, current, draft, found, collectionSequence)
}

// getDeleted returns version if it is a tombstone, or else nil.
func getDeleted(version *record.Version) *record.Version {
	if version.IsTombstone {
		return version
	}
	return nil
}

// describeUnstoredSource states a doubt: the only evidence of the age of arrival is a creation time, which a client can set.
func describeUnstoredSource(arrival *record.Version) string {
	return fmt.Sprintf("it may have existed as %s at that time, or be newer; check its content", arrival.MovedFrom.GetName())
}

// NewDraft returns the draft of a new file that user saves to repeat version under name.
func NewDraft(version *record.Version, name, user string) *record.Version {
	metadata := &record.Metadata{}
	proto.Merge(metadata, version.Metadata)
	// Its descriptor comes from the present one. As a new member of a lineage it would get an earlier one.
	metadata.DocumentId, metadata.CopiedDocumentId, metadata.WinnerDocumentId = 0, 0, 0
	metadata.FileId, metadata.ChangeTime = platform.NewID(platform.System{}), namespace.ConvertToFileTime(time.Now().UnixNano())
	return &record.Version{Name: name, User: user, Metadata: metadata, Content: version.Content, Streams: version.Streams}
}

// findStoredTarget is checkTarget with retries.
func (j *Job) findStoredTarget(ctx context.Context, t task, current *record.Entry) (target history.Version, descriptor []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, fileTimeout)
	defer cancel()
	for backoff := (platform.Backoff{Minimum: 50 * time.Millisecond, Maximum: 2 * time.Second}); ; {
		target, descriptor, err = j.checkTarget(ctx, t, current)
		if err == nil || isSkipped(err) || objectstore.IsClassified(err) || backoff.Sleep(ctx, platform.System{}) != nil {
			return target, descriptor, err
		}
	}
}

// checkTarget returns the version that the name should have instead of current, and the security descriptor for it.
// It fails if that would leave the name, or a file that was moved there, without readable content.
func (j *Job) checkTarget(ctx context.Context, t task, current *record.Entry) (_ history.Version, descriptor []byte, _ error) {
	if err := j.checkClocks(ctx, t); err != nil {
		return history.Version{}, nil, err
	}
	target, err := j.findTarget(ctx, t)
	if err == nil && j.deletesFiles() && !namespace.IsLive(target.Version) && namespace.IsLive(current.GetVersion()) {
		target, err = j.findUnstoredOrigin(ctx, current, target)
	}
	switch {
	case err != nil, namespace.HaveSameContent(target.Version, current.GetVersion()):
	case namespace.IsLive(target.Version):
		if descriptor, err = j.History.RestrictFileAccess(ctx, target.DirectoryID, target.Version, t.child.Files[0].Entry); err == nil {
			err = j.checkReadable(ctx, target.Version)
		}
		if err == nil && j.deletesFiles() && !j.followsRenames(t) {
			err = j.checkOrigin(ctx, t, current)
		}
	case j.deletesFiles():
		if err = j.checkOrigin(ctx, t, current); err == nil && target.Version == nil && namespace.IsLive(current.GetVersion()) {
			err = j.checkCollectedNames()
		}
	}
	return target, descriptor, err
}

// checkCollectedNames permits the conclusion that a path without a version at the time of the request had no file then.
func (j *Job) checkCollectedNames() error {
	mayLackNames, err := j.History.MayLackDeletedNames(j.Request.At)
	if err == nil && mayLackNames {
		return skipError("that time is before the retention of gc, so it may have existed then")
	}
	return err
}

// followsRenames reports whether the target of t can be a version under an earlier name of its file.
func (j *Job) followsRenames(t task) bool { return t.isRequestedPath && j.Request.User == "" }

func (j *Job) deletesFiles() bool { return j.Request.User != "" || j.Request.DeleteNewer }

func (j *Job) checkReadable(ctx context.Context, version *record.Version) error {
	if slices.ContainsFunc(j.DamageReports, func(report *record.Report) bool {
		damaged := report.DamagedContent
		return bytes.Equal(damaged.GetHash(), version.Content.GetHash()) && damaged.GetLocation().GetKey() == version.Content.GetLocation().GetKey()
	}) {
		return skipError("the content of that version is reported as damaged")
	}
	return j.History.CheckStored(ctx, version)
}

// awaitsRepair reports whether pending is an edit that cannot be stored until its base is repaired.
func (j *Job) awaitsRepair(pending *record.Version) bool {
	return slices.ContainsFunc(j.DamageReports, func(report *record.Report) bool { return IsReportOfSave(report, pending) })
}

// IsReportOfSave reports whether report is the uploader's report that pending waits for a repair.
func IsReportOfSave(report *record.Report, pending *record.Version) bool {
	return report.Id == ^pending.GetSaveId()
}

func (j *Job) findTarget(ctx context.Context, t task) (history.Version, error) {
	parent := t.parent.past
	switch {
	case j.Request.VersionID != "":
		return j.findVersionByID(ctx, t.child, t.child.GetEntry(t.parent.lineage.GetLive()).GetVersion())
	case j.Request.User != "":
		return j.findVersionBeforeUser(ctx, t.child)
	case t.isRequestedPath:
		return j.History.FindFileVersion(ctx, parent, t.child, j.Request.At)
	}
	return j.History.FindVersion(ctx, t.child.GetEntry(parent), j.Request.At)
}

func (j *Job) findVersionByID(ctx context.Context, child *history.Child, current *record.Version) (history.Version, error) {
	versions, err := j.History.ListFileVersions(ctx, child)
	versions = history.MoveToFront(versions, current)
	index := slices.IndexFunc(versions, func(version history.FileVersion) bool {
		return api.FormatID(version.SaveId) == j.Request.VersionID && !version.IsTombstone
	})
	switch {
	case err != nil:
		return history.Version{}, err
	case index < 0:
		return history.Version{}, skipError(fmt.Sprintf("its history has no save with the ID %q", j.Request.VersionID))
	case j.Request.ExpectedVersionID != "" && api.FormatID(versions[0].SaveId) != j.Request.ExpectedVersionID:
		return history.Version{}, skipError(versions[0].User + " has changed it since its versions were listed")
	}
	return versions[index].Version, nil
}

// replaceFile saves draft, which repeats source, or deletes the file if draft is nil, provided that the name still shows current.
// A collection after collectionSequence waits for the save only if this site applies it later.
func (j *Job) replaceFile(parent *directory, child *history.Child, current, draft *record.Version, source history.Version, collectionSequence uint64) error {
	if err := j.checkNoWriter(path.Join(parent.path, child.FoldedName)); err != nil || j.Request.DryRun {
		return err
	}
	directoryID, err := parent.getID()
	if err != nil {
		return err
	}
	key := namespace.Key{DirectoryID: directoryID, Name: child.FoldedName}
	// Reconcile, unlike Update, makes the change look like another site's: clients lose their cached
	// data, and one that saves over it unseen gets a conflict copy.
	return j.Replica.Reconcile(func(r *replica.Reconciliation) error {
		if sequence, err := j.History.GetCollectionSequence(); err != nil || sequence != collectionSequence {
			return cmp.Or(err, errCollectionStarted)
		}
		node, err := r.Lookup(key)
		switch {
		case err != nil:
		case node.Directory != nil:
			err = skipError("a directory has its name")
		case node.IsPending && j.Request.User == "" && j.awaitsRepair(node.Version) && draft != nil:
			_, err = r.SaveFile(directoryID, draft) // The uploader keeps the edit as history or as a cut-off save.
		case node.IsPending:
			err = skipError("it has a change that is not stored yet")
		case node.Version.GetSaveId() != current.GetSaveId(), node.Version.GetMetadata().GetSecurityStamp() != current.GetMetadata().GetSecurityStamp():
			err = skipError("it changed during the restore")
		case draft == nil:
			err = r.DeleteFile(key, r.NewAuthor(j.AuthorName, [16]byte{}))
		case !node.IsLive():
			_, err = r.SaveRestoredFile(directoryID, draft, namespace.NewKey(source.DirectoryID, source.Name), source.Metadata)
		default:
			_, err = r.SaveFile(directoryID, draft)
		}
		return err
	})
}
