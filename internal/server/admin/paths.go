package admin

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/record"
)

const (
	maxListedVersionCount = 1000
	maxListedChangeCount  = 100
)

// GetPathStatus says whether a path is stored, and which sites have seen a file's current version.
// The result has its Path also if nothing exists there.
func (s *Service) GetPathStatus(_ context.Context, request api.PathRequest) (api.PathStatus, error) {
	path, err := s.parseStoredPath(request.Path)
	if err != nil {
		return api.PathStatus{}, err
	}
	// Drafts come first: one that becomes a version meanwhile then shows in the pending changes.
	status := api.PathStatus{Path: path, PendingCount: len(s.listDraftsWithin(path)), SeenBy: []string{}, UnconfirmedSites: []string{}, Conflicts: []api.Conflict{}}
	status.Editors = s.listEditors(path)
	var target location
	err = s.site.Replica.Read(func(view *replica.View) (err error) {
		if target, err = s.locatePath(view, path); target.Directory == nil {
			status.Version = describeVersion(view, target.Version)
		}
		return err
	})
	switch {
	case err != nil:
		return status, err
	case target.Directory != nil:
		status.IsDirectory = true
		status.PendingCount += len(s.listPendingWithin(path))
	case target.Version != nil:
		status.PendingCount += target.pendingCount
		status.Version.IsPending = target.IsPending
		status.IsCached = namespace.IsLive(target.Version) && s.site.Cache.IsCached(target.Version.Content)
		err = cmp.Or(s.addSightings(&status, target), s.addConflicts(&status, target.Version))
	case status.PendingCount == 0:
		return status, api.Errorf(http.StatusNotFound, "there is no file or directory %q", path)
	}
	status.IsStored = status.PendingCount == 0
	return status, err
}

// location is what a path shows at this site, and what another site needs to show the same.
type location struct {
	replica.Node
	// pendingCount counts the unstored changes of the name, and the unstored moves of its ancestors.
	pendingCount int
	// moveSequence is a feed position that includes every stored move of its ancestors.
	moveSequence uint64
}

func (s *Service) locatePath(view *replica.View, path string) (location, error) {
	key, node, err := view.LookupPath(path)
	if err != nil || node.Version == nil {
		return location{Node: node}, err
	}
	var ancestorIDs []uint64
	_, err = view.HasAncestor(key.DirectoryID, func(id uint64) bool {
		if id != namespace.RootID {
			ancestorIDs = append(ancestorIDs, id)
		}
		return false
	})
	target := location{Node: node, pendingCount: len(view.GetQueue(key)), moveSequence: s.moves.GetLastSequence(ancestorIDs, view.Position())}
	for _, change := range view.ListPending(math.MaxInt) {
		if operation := change.GetDirectoryOperation(); operation.GetKind() == record.DirectoryOperation_KIND_MOVE && slices.Contains(ancestorIDs, operation.DirectoryId) {
			target.pendingCount++
		}
	}
	return target, err
}

// listDraftsWithin returns the paths of the open files at or beneath path whose flushed data is not a version yet.
func (s *Service) listDraftsWithin(path string) (paths []string) {
	drafts := s.site.Drafts.List()
	_ = s.site.Replica.Read(func(view *replica.View) error {
		for _, draft := range drafts {
			if draftPath := view.GetChildPath(draft.DirectoryId, draft.Version.Name); api.IsWithin(draftPath, path) {
				paths = append(paths, draftPath)
			}
		}
		return nil
	})
	return paths
}

// addConflicts lists the conflicts of the file of status, which shows version.
func (s *Service) addConflicts(status *api.PathStatus, version *record.Version) error {
	foldedName, foldedPath := namespace.FoldName(version.Name), namespace.FoldName(status.Path)
	documentID := merge.GetDocumentID(namespace.GetLastLive(version).GetMetadata())
	conflicts, err := s.selectConflicts(func(report *record.Report) bool {
		reportedID := getReportedDocumentID(report)
		return namespace.FoldName(report.Name) == foldedName || followsRenames(report) && (reportedID == documentID || reportedID == 0 && !report.IsAuxiliary())
	})
	for _, item := range conflicts {
		if namespace.FoldName(item.Path) == foldedPath || namespace.FoldName(item.CopyPath) == foldedPath {
			status.Conflicts = append(status.Conflicts, item.Conflict)
		}
	}
	return err
}

func (s *Service) addSightings(status *api.PathStatus, target location) error {
	sites, err := s.listSites()
	for _, site := range sites {
		// A conflict copy has the site of its content, which need not be the site that made the copy.
		isAuthor := site.Name == target.Version.Site && target.Version.ConflictOf == ""
		hasVersion := isAuthor || site.Position >= target.Sequence
		hasPath := site.Position >= target.moveSequence
		canConfirm := status.PendingCount == 0 && !site.HasSeveralGateways
		switch {
		case site.State == api.SiteRetired:
		case site.Name == s.config.SiteName, canConfirm && hasVersion && hasPath:
			status.SeenBy = append(status.SeenBy, site.Name)
		default:
			status.UnconfirmedSites = append(status.UnconfirmedSites, site.Name)
		}
	}
	return err
}

// listPendingWithin returns the IDs of the pending changes at or beneath path, and of its ancestors.
func (s *Service) listPendingWithin(path string) (ids []uint64) {
	var changes []*record.Change
	_ = s.site.Replica.Read(func(view *replica.View) error {
		changes = view.ListPending(math.MaxInt)
		return nil
	})
	for page := range slices.Chunk(changes, maxListedChangeCount) { // Saves wait for the lock.
		_ = s.site.Replica.Read(func(view *replica.View) error {
			for _, change := range page {
				if changedPath := site.DescribeChange(view, change).Path; api.IsWithin(changedPath, path) || api.IsWithin(path, changedPath) {
					ids = append(ids, change.Id)
				}
			}
			return nil
		})
	}
	return ids
}

// GetTransfers describes this site's traffic and its oldest unstored changes.
func (s *Service) GetTransfers(ctx context.Context, _ api.Empty) (api.Transfers, error) {
	// Open files come first: one that closes meanwhile then shows in the backlog.
	openFiles, _ := s.ListOpenFiles(ctx, api.Empty{})
	cutOffSaves, err := s.site.Volume.ListCutOffSaves()
	isRepublishing := s.site.Feed.IsRepublishing()
	backlog, sample := s.site.GetBacklog(), s.series.GetLast()
	transfers := api.Transfers{
		UploadBytesPerSecond: sample.UploadBytesPerSecond, DownloadBytesPerSecond: sample.DownloadBytesPerSecond, IsStoreReachable: s.site.Monitor.IsReachable(),
		PendingBytes: backlog.PendingBytes, CutOffSaveCount: len(cutOffSaves), Oldest: []api.PendingChange{},
		WriterCount: len(slices.DeleteFunc(openFiles, func(file api.OpenFile) bool { return !file.IsWriter })),
	}
	flushed, reviewCount := s.site.Drafts.GetBacklog(), s.site.Volume.CountReviews() // As in site.GetBacklog.
	transfers.DraftCount = flushed.DraftCount
	transfers.OldestFlushAgeSeconds = max(flushed.OldestUnstoredAge, s.site.Volume.GetDelayedAppendAge()).Seconds()
	_ = s.site.Replica.Read(func(view *replica.View) error {
		changes := view.ListPending(math.MaxInt)
		if transfers.PendingCount = flushed.DraftCount + max(reviewCount, int64(len(changes))); len(changes) > 0 {
			transfers.OldestChangeID, transfers.NewestChangeID = changes[0].Id, changes[len(changes)-1].Id
		}
		for _, change := range changes[:min(len(changes), maxListedChangeCount)] {
			transfers.Oldest = append(transfers.Oldest, newPendingChange(site.DescribeChange(view, change)))
		}
		return nil
	})
	if transfers.PendingCount == 0 {
		transfers.PendingCount = flushed.ReleasedCount
	}
	if reviewCount > 0 { // The copy or notice for an earlier save has no ID yet.
		transfers.OldestChangeID, transfers.NewestChangeID = 0, 0
	}
	// Changes from before a new index or a takeover, and saves whose check may still need their bytes, are the oldest and have no ID.
	if isRepublishing || s.site.IsInheritanceUnrecorded() || s.site.Cache.HasLateCheck() {
		transfers.PendingCount, transfers.OldestChangeID, transfers.NewestChangeID = transfers.PendingCount+1, 0, 0
	}
	return transfers, err
}

// parseStoredPath parses a path as users see or paste it, and returns it as it is stored.
func (s *Service) parseStoredPath(text string) (string, error) {
	if err := s.requireIndex(); err != nil {
		return "", err
	}
	return s.resolveStoredPath(text)
}

// resolveStoredPath is parseStoredPath for a request that does not need the index.
func (s *Service) resolveStoredPath(text string) (string, error) {
	path, err := s.config.SharePaths.ResolvePath(text, s.mayHaveExisted)
	if err != nil {
		return "", err
	}
	return s.site.Volume.GetStoredPath(path)
}

// mayHaveExisted returns false only if path has neither a file or directory nor a history.
func (s *Service) mayHaveExisted(path string) bool {
	if _, err := s.site.Volume.Stat(vfs.Client{}, path); err == nil {
		return true
	}
	components, err := s.site.History.ResolvePath(path)
	return err != nil || components[len(components)-1].Exists()
}
