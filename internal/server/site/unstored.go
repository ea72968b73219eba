package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A site's status object lists its unstored changes, so that they can be named after its disk is lost.

const (
	// maxUnstoredPathsPerUser keeps one user's bulk copy from displacing colleagues' saves.
	maxUnstoredPathsPerUser = 200
	maxUnstoredPaths        = 2000
	// unstoredPageSize bounds the lookups under one lock of the replica, for which saves wait.
	unstoredPageSize = 100
)

// Values of record.UnstoredChange.Kind.
const (
	changeKindSave      = "save"
	changeKindDelete    = "delete"
	changeKindMetadata  = "metadata"
	changeKindDirectory = "directory"
	changeKindReport    = "report"
)

// DescribeChange returns the path, user and kind of a pending change.
func DescribeChange(view *replica.View, change *record.Change) *record.UnstoredChange {
	result := &record.UnstoredChange{AcceptTime: change.AcceptTime}
	if file := change.GetFile(); file != nil {
		result.Path, result.User, result.Kind = view.GetChildPath(file.DirectoryId, file.Version.Name), file.Version.User, changeKindSave
		result.DirectoryId, result.SaveTime = file.DirectoryId, file.Version.SaveTime
		switch {
		case file.Version.IsTombstone:
			result.Kind = changeKindDelete
		case file.IsMetadataOnly:
			result.Kind = changeKindMetadata
		default:
			result.Size = namespace.DataSize(file.Version)
		}
	} else if operation := change.GetDirectoryOperation(); operation != nil {
		result.Path, _ = view.GetPath(operation.DirectoryId)
		result.User, result.Kind = operation.User, changeKindDirectory
	} else if report := change.GetReport(); report != nil {
		result.Path, result.User, result.Kind = view.GetChildPath(report.DirectoryId, report.Name), report.User, changeKindReport
	}
	return result
}

// selectUnstoredFiles returns each user's last change of each file name among changes, which are oldest
// first, and the number of each user's further names. It omits temporary files that are gone.
func selectUnstoredFiles(changes []*record.Change) (selected []*record.Change, omitted []*record.UnstoredChange) {
	type userKey struct {
		user string
		key  namespace.Key
	}
	var latest []*record.Change
	indexes := map[userKey]int{}
	for _, change := range changes {
		file := change.GetFile()
		if file == nil {
			continue
		}
		key := userKey{file.Version.User, replica.GetKey(file)}
		if index, isKnown := indexes[key]; !isKnown {
			indexes[key] = len(latest)
			latest = append(latest, change)
		} else if !file.IsMetadataOnly { // Metadata must not hide an unstored save.
			latest[index] = change
		}
	}
	pathCounts, summaries := map[string]int{}, map[string]*record.UnstoredChange{}
	for _, change := range latest {
		version := change.GetFile().Version
		switch user := version.User; {
		case version.IsTombstone && namespace.IsTemporary(version.Name):
		case pathCounts[user] < maxUnstoredPathsPerUser && len(selected) < maxUnstoredPaths:
			pathCounts[user]++
			selected = append(selected, change)
		default:
			if summaries[user] == nil {
				summaries[user] = &record.UnstoredChange{User: user}
				omitted = append(omitted, summaries[user])
			}
			summaries[user].OmittedCount++
			summaries[user].AcceptTime = max(summaries[user].AcceptTime, change.AcceptTime)
		}
	}
	return selected, omitted
}

// ListUnstoredFiles describes the files whose last acknowledged change is not stored.
func (s *Site) ListUnstoredFiles() (files []*record.UnstoredChange) {
	changes := s.Drafts.ListUnstored()
	_ = s.Replica.Read(func(view *replica.View) error {
		changes = append(view.ListPending(math.MaxInt), changes...)
		return nil
	})
	selected, omitted := selectUnstoredFiles(changes)
	for page := range slices.Chunk(selected, unstoredPageSize) {
		_ = s.Replica.Read(func(view *replica.View) error {
			for _, change := range page {
				files = append(files, DescribeChange(view, change))
			}
			return nil
		})
	}
	return append(files, omitted...)
}

// FetchUnstoredFiles returns the last ListUnstoredFiles that the named site wrote to the bucket, without
// the changes that are known to have survived, and the time of that list.
func (s *Site) FetchUnstoredFiles(ctx context.Context, siteName string) (files []*record.UnstoredChange, listTime time.Time, err error) {
	stored := &record.SiteStatus{}
	var body []byte
	err = objectstore.Retry(ctx, s.config.Runtime, func(ctx context.Context) error {
		object, err := s.Store.Get(ctx, formatStatusKey(siteName), objectstore.GetOptions{})
		if err == nil {
			body = object.Body
		}
		return err
	})
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, time.Time{}, nil
	}
	last, statusErr := s.getLastStatus(siteName)
	if err := cmp.Or(err, statusErr, record.Decode(body, stored)); err != nil {
		return nil, time.Time{}, fmt.Errorf("read %q: %w", formatStatusKey(siteName), err)
	}
	drafts, err := s.Drafts.ListStored(ctx, siteName)
	if err != nil {
		return nil, time.Time{}, fmt.Errorf("list the stored drafts of site %q: %w", siteName, err)
	}
	storedBefore := stored.ComputeStoredTime(last)
	for _, file := range stored.UnstoredFiles {
		isInDraft := slices.ContainsFunc(drafts, func(draft *record.EntryHeader) bool {
			return draft.Path == file.Path && draft.Head.User == file.User && draft.Head.SaveTime == file.SaveTime
		})
		if file.AcceptTime >= storedBefore && !isInDraft && !s.showsChange(siteName, file) && !s.hasReplacedChange(ctx, siteName, file) {
			files = append(files, file)
		}
	}
	return files, time.Unix(0, stored.Time), nil
}

// showsChange reports whether the file's name has that change, or a later one by the same user and site.
func (s *Site) showsChange(siteName string, file *record.UnstoredChange) (isShown bool) {
	if file.OmittedCount > 0 {
		return false
	}
	_ = s.Replica.Read(func(view *replica.View) error { // After an error, the change counts as lost.
		node, err := view.Lookup(namespace.NewKey(file.DirectoryId, path.Base(file.Path)))
		isSameAuthor := node.Version.GetSite() == siteName && node.Version.GetUser() == file.User
		isShown = isSameAuthor && node.Version.GetSaveTime() >= file.SaveTime
		return err
	})
	return isShown
}

// hasReplacedChange reports whether that change was stored, and another site has replaced it since.
func (s *Site) hasReplacedChange(ctx context.Context, siteName string, file *record.UnstoredChange) bool {
	entry, _ := s.Index.GetEntry(namespace.NewKey(file.DirectoryId, path.Base(file.Path))) // After an error, the change counts as lost.
	return file.OmittedCount == 0 && s.History.HasStoredChange(ctx, entry, file.SaveTime, func(version *record.Version) bool {
		return version.GetSite() == siteName && version.GetSaveTime() == file.SaveTime
	})
}

// ReportLostChanges durably reports to every site what the named site's lost disk was last known to hold.
func (s *Site) ReportLostChanges(ctx context.Context, siteName string) error {
	files, listTime, err := s.FetchUnstoredFiles(ctx, siteName)
	if errors.Is(err, record.ErrCorrupt) {
		s.config.Logger.Error("the unstored changes of a lost disk are unknown", "error", err)
		return nil
	}
	if err != nil || len(files) == 0 {
		return err
	}
	suffix := fmt.Sprintf("not stored at %s, the last that is known of the lost disk of site %q", listTime.UTC().Format(time.RFC3339), siteName)
	for page := range slices.Chunk(files, unstoredPageSize) {
		err := s.Replica.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
			transaction.AllowOverflow()
			for _, file := range page {
				subject := fmt.Sprintf("this %s of %s was ", file.Kind, time.Unix(0, file.AcceptTime).UTC().Format(time.RFC3339))
				if file.OmittedCount > 0 {
					subject = fmt.Sprintf("this user's changes of %d more files were ", file.OmittedCount)
				}
				// The name is the whole path, because the directory may be lost too.
				transaction.Report(&record.Report{
					Id: record.HashHold(file.Path, fmt.Sprint(siteName, "/", file.AcceptTime)), Kind: record.Report_KIND_LOST_CHANGE,
					User: file.User, DirectoryId: namespace.RootID, Name: file.Path, Detail: subject + suffix,
				})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return s.Replica.Sync(ctx)
}
