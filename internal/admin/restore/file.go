package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/admin/api"
	"sitefs/internal/history"
	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/replica"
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

// restoreFile returns an item without an action if the file is as it should be.
func (j *Job) restoreFile(ctx context.Context, t task) (api.RestoreItem, error) {
	parent, child := t.parent, t.child
	current := child.GetEntry(parent.lineage.GetLive()).GetVersion()
	item := api.RestoreItem{Path: path.Join(parent.path, child.Files[0].Version.Name)}
	target, successors, err := j.findStoredTarget(ctx, t, current)
	switch {
	case err != nil:
		return item, err
	case !namespace.IsLive(target) && !namespace.IsLive(current), target.GetSaveId() == current.GetSaveId(), namespace.HaveSameContent(target, current):
		return item, nil
	case !namespace.IsLive(target) && j.Request.User == "" && !j.Request.DeleteNewer:
		item.Action, item.Detail = api.ActionKeep, "it did not exist at that time"
		return item, nil
	case !namespace.IsLive(target):
		item.Action = api.ActionDelete
		return item, j.replaceFile(parent, child, current, nil)
	}
	item.Action, item.Version = api.ActionRestore, api.NewVersion(target)
	draft := NewDraft(target, target.Name)
	if namespace.FoldName(target.Name) != child.FoldedName {
		draft.Name = child.Files[0].Version.Name
	}
	// The last known ACLs of the name and of the file also bind, so that access that was revoked stays revoked.
	for _, successor := range append(successors, history.Successor{Metadata: namespace.GetLastLive(child.Files[0].Version).GetMetadata()}) {
		past, current := draft.Metadata.SecurityDescriptor, successor.Metadata.GetSecurityDescriptor()
		if merge.HaveSameDACL(draft.Metadata, successor.Metadata) {
			continue
		}
		if draft.Metadata.SecurityDescriptor = merge.Restrict(past, current); len(past) > 0 && len(current) > 0 {
			item.Detail = "its ACL has changed since, so it grants only what both ACLs grant"
		}
	}
	if namespace.IsLive(current) {
		draft.Metadata.FileId = cmp.Or(current.Metadata.GetFileId(), draft.Metadata.FileId)
	}
	return item, j.replaceFile(parent, child, current, draft)
}

// NewDraft returns the draft of a new file that repeats version under name.
func NewDraft(version *record.Version, name string) *record.Version {
	metadata := &record.Metadata{}
	proto.Merge(metadata, version.Metadata)
	metadata.DocumentId = 0
	metadata.FileId, metadata.ChangeTime = platform.NewID(platform.System{}), namespace.ConvertToFileTime(time.Now().UnixNano())
	return &record.Version{Name: name, User: api.AdministratorName, Metadata: metadata, Content: version.Content, Streams: version.Streams}
}

// findStoredTarget returns the version that the name should have, after checking that its content is stored,
// and the last state of each name that its file has had since.
func (j *Job) findStoredTarget(ctx context.Context, t task, current *record.Version) (_ *record.Version, successors []history.Successor, _ error) {
	ctx, cancel := context.WithTimeout(ctx, fileTimeout)
	defer cancel()
	for backoff := (platform.Backoff{Minimum: 50 * time.Millisecond, Maximum: 2 * time.Second}); ; {
		target, err := j.findTarget(ctx, t)
		if err == nil && namespace.IsLive(target.Version) && !namespace.HaveSameContent(target.Version, current) {
			if successors, err = j.History.ListSuccessors(ctx, target); err == nil {
				err = j.History.CheckStored(ctx, target.Version)
			}
		}
		if err == nil || isSkipped(err) || objectstore.IsClassified(err) || backoff.Sleep(ctx, platform.System{}) != nil {
			return target.Version, slices.DeleteFunc(successors, func(successor history.Successor) bool { return !successor.IsLast }), err
		}
	}
}

func (j *Job) findTarget(ctx context.Context, t task) (history.Version, error) {
	parent := t.parent.lineage.GetAt(j.Request.At)
	switch {
	case j.Request.VersionID != "":
		return j.findVersionByID(ctx, t.child)
	case j.Request.User != "":
		return j.findVersionBeforeUser(ctx, t.child)
	case t.isRequestedPath:
		return j.History.FindFileVersion(ctx, parent, t.child, j.Request.At)
	}
	return j.History.FindVersion(ctx, t.child.GetEntry(parent), j.Request.At)
}

func (j *Job) findVersionByID(ctx context.Context, child *history.Child) (history.Version, error) {
	versions, err := j.History.ListFileVersions(ctx, child)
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

// findVersionBeforeUser returns the version before the user's last run of changes, which is the
// head if they made none. It refuses to undo a change that someone else has saved over.
func (j *Job) findVersionBeforeUser(ctx context.Context, child *history.Child) (history.Version, error) {
	var head history.Version
	for _, file := range child.Files {
		if file.Parent.HasLeftPath && head.Version == nil {
			return head, skipError("its directory has been moved; restore it at its current path")
		} else if file.Parent.HasLeftPath {
			continue
		}
		timeline, err := j.History.ReadTimeline(ctx, file.Entry, j.Request.At)
		if err != nil {
			return head, err
		}
		for _, version := range timeline.Versions {
			if err := version.CheckCurrent(); err != nil {
				return head, err
			}
			head = cmp.Or(head, version)
			isRecent, isHeadByUser := version.Time.After(j.Request.At), j.isUser(head.User)
			switch isUndone := isRecent && j.isUser(version.User); {
			case isHeadByUser && !isUndone:
				return version, nil
			case !isRecent, head.User == api.AdministratorName: // An earlier restore has dealt with it.
				return head, nil
			case !isHeadByUser && isUndone:
				return head, skipError(fmt.Sprintf("%s changed it after %s did", head.User, version.User))
			}
		}
		if !timeline.IsComplete {
			return head, history.ErrExpired
		}
	}
	if j.isUser(head.GetUser()) {
		return history.Version{}, nil
	}
	return head, nil
}

// replaceFile saves draft, or deletes the file if draft is nil, provided that the name still shows current.
func (j *Job) replaceFile(parent *directory, child *history.Child, current, draft *record.Version) error {
	if j.Request.DryRun {
		return nil
	}
	directoryID, err := parent.getID()
	if err != nil {
		return err
	}
	key := namespace.Key{DirectoryID: directoryID, Name: child.FoldedName}
	// Reconcile, unlike Update, makes the change look like another site's: clients lose their cached
	// data, and one that saves over it unseen gets a conflict copy.
	return j.Replica.Reconcile(func(r *replica.Reconciliation) error {
		node, err := r.Lookup(key)
		switch {
		case err != nil:
		case node.Directory != nil:
			err = skipError("a directory has its name")
		case node.IsPending || node.Version.GetSaveId() != current.GetSaveId():
			err = skipError("it changed during the restore")
		case draft == nil:
			err = r.DeleteFile(key, r.NewAuthor(api.AdministratorName, [16]byte{}))
		default:
			_, err = r.SaveFile(directoryID, draft)
		}
		return err
	})
}
