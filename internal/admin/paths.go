package admin

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"sitefs/internal/admin/api"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

const (
	maxListedVersionCount = 1000
	maxListedChangeCount  = 100
)

// GetPathStatus says whether a path is stored, and which sites have seen a file's current version.
func (s *Service) GetPathStatus(_ context.Context, request api.PathRequest) (api.PathStatus, error) {
	path, err := api.ParsePath(request.Path)
	if err != nil {
		return api.PathStatus{}, err
	}
	var node replica.Node
	status := api.PathStatus{Path: path, SeenBy: []string{}, UnconfirmedSites: []string{}}
	err = s.site.Replica.Read(func(view *replica.View) (err error) {
		var key namespace.Key
		key, node, err = view.LookupPath(path)
		status.PendingCount = len(view.GetQueue(key))
		return err
	})
	switch {
	case err != nil:
		return status, err
	case node.Directory != nil:
		status.IsDirectory, status.PendingCount = true, len(s.listPendingWithin(path))
	case node.Version == nil:
		return status, api.Errorf(http.StatusNotFound, "there is no file or directory %q", path)
	default:
		status.Version, status.IsCached = api.NewVersion(node.Version), namespace.IsLive(node.Version) && s.site.Cache.IsCached(node.Version.Content)
		status.Version.IsPending = node.IsPending
		err = s.addSightings(&status, node)
	}
	status.IsStored = status.PendingCount == 0
	return status, err
}

func (s *Service) addSightings(status *api.PathStatus, node replica.Node) error {
	sites, err := s.listSites()
	for _, site := range sites {
		switch {
		case site.State == api.SiteRetired:
		case site.Name == s.config.SiteName || !node.IsPending && (site.Name == node.Version.Site || site.Position >= node.Sequence):
			status.SeenBy = append(status.SeenBy, site.Name)
		default:
			status.UnconfirmedSites = append(status.UnconfirmedSites, site.Name)
		}
	}
	return err
}

func describeChange(view *replica.View, change *record.Change) api.PendingChange {
	result := api.PendingChange{AgeSeconds: max(0, time.Since(time.Unix(0, change.AcceptTime)).Seconds())}
	if file := change.GetFile(); file != nil {
		result.Path, result.User, result.Kind = view.GetChildPath(file.DirectoryId, file.Version.Name), file.Version.User, "save"
		switch {
		case file.Version.IsTombstone:
			result.Kind = "delete"
		case file.IsMetadataOnly:
			result.Kind = "metadata"
		default:
			result.Size = namespace.DataSize(file.Version)
		}
	} else if operation := change.GetDirectoryOperation(); operation != nil {
		result.Path, _ = view.GetPath(operation.DirectoryId)
		result.User, result.Kind = operation.User, "directory"
	} else if report := change.GetReport(); report != nil {
		result.Path, result.User, result.Kind = view.GetChildPath(report.DirectoryId, report.Name), report.User, "report"
	}
	return result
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
				if changedPath := describeChange(view, change).Path; api.IsWithin(changedPath, path) || api.IsWithin(path, changedPath) {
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
	backlog, sample := s.site.GetBacklog(), s.series.GetLast()
	transfers := api.Transfers{
		UploadBytesPerSecond: sample.UploadBytesPerSecond, DownloadBytesPerSecond: sample.DownloadBytesPerSecond, IsStoreReachable: s.site.Monitor.IsReachable(),
		PendingBytes: backlog.PendingBytes, CutOffSaveCount: len(cutOffSaves), Oldest: []api.PendingChange{},
		WriterCount: len(slices.DeleteFunc(openFiles, func(file api.OpenFile) bool { return !file.IsWriter })),
	}
	flushed := s.site.Drafts.GetBacklog()
	transfers.DraftCount = flushed.DraftCount
	transfers.OldestFlushAgeSeconds = flushed.OldestUnstoredAge.Seconds()
	_ = s.site.Replica.Read(func(view *replica.View) error {
		changes := view.ListPending(math.MaxInt)
		if transfers.PendingCount = flushed.DraftCount + int64(len(changes)); len(changes) > 0 {
			transfers.OldestChangeID, transfers.NewestChangeID = changes[0].Id, changes[len(changes)-1].Id
		}
		for _, change := range changes[:min(len(changes), maxListedChangeCount)] {
			transfers.Oldest = append(transfers.Oldest, describeChange(view, change))
		}
		return nil
	})
	return transfers, err
}
