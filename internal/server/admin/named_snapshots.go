package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// maxSnapshotCount bounds the list that every gateway reads for vfs.SnapshotsDirectoryName.
const maxSnapshotCount = 10_000

// ListSnapshots returns the named snapshots that were made, or can now be opened, at or beneath a path, newest first.
func (s *Service) ListSnapshots(_ context.Context, request api.PathRequest) ([]api.Snapshot, error) {
	directory, err := s.parseStoredPath(cmp.Or(request.Path, "/"))
	if err != nil {
		return nil, err
	}
	snapshots, err := s.site.Index.ListNamedSnapshots()
	described := []api.Snapshot{}
	for index := len(snapshots) - 1; index >= 0 && err == nil; index-- {
		var snapshot api.Snapshot
		if snapshot, err = s.describeSnapshot(snapshots[index]); api.IsWithin(snapshot.Path, directory) || api.IsWithin(snapshot.Location, directory) {
			described = append(described, snapshot)
		}
	}
	return described, err
}

func (s *Service) describeSnapshot(snapshot *record.NamedSnapshot) (api.Snapshot, error) {
	described := api.Snapshot{
		ID: fmt.Sprintf("%016x", snapshot.Id), Name: snapshot.Name, Time: time.Unix(0, snapshot.Time).UTC(), User: snapshot.User, Site: snapshot.Site,
		Path: snapshot.Path, UnconfirmedSites: append([]string{}, snapshot.UnconfirmedSites...),
	}
	err := s.site.Replica.Read(func(view *replica.View) error {
		holderID, err := history.FindSnapshotHolder(view, snapshot)
		described.Location = path.Join(view.GetChildPath(holderID, vfs.SnapshotsDirectoryName), history.FormatSnapshotName(snapshot, holderID))
		return err
	})
	return described, err
}

// CreateSnapshot keeps a directory as it is once every site has stored the saves that it acknowledged there before the request.
func (s *Service) CreateSnapshot(ctx context.Context, request api.CreateSnapshotRequest) (api.Snapshot, error) {
	creation := &record.NamedSnapshot{Id: platform.NewID(platform.System{}), Name: strings.TrimSpace(request.Name), User: cmp.Or(getActor(ctx).User, api.AdministratorName)}
	if err := history.ValidateSnapshotName(creation.Name); err != nil {
		return api.Snapshot{}, api.Errorf(http.StatusBadRequest, "%v", err)
	}
	if seconds := request.TimeoutSeconds; seconds < 0 || seconds > api.MaxSnapshotTimeout.Seconds() {
		return api.Snapshot{}, api.Errorf(http.StatusBadRequest, "the timeout is %g s, expected at most %g s", seconds, api.MaxSnapshotTimeout.Seconds())
	}
	timeout := cmp.Or(time.Duration(request.TimeoutSeconds*float64(time.Second)), api.DefaultSnapshotTimeout)
	var err error
	if creation.DirectoryId, err = s.findSnapshotDirectory(request.Path); err != nil {
		return api.Snapshot{}, err
	}
	if err := cmp.Or(s.requireSnapshotFormat(), s.checkSnapshotName(creation), s.requireStore()); err != nil {
		return api.Snapshot{}, err
	}
	if creation.UnconfirmedSites, err = s.waitForStoredSaves(ctx, &creation.DirectoryId, timeout); err != nil {
		return api.Snapshot{}, err
	}
	if len(creation.UnconfirmedSites) > 0 && !request.AllowsIncomplete {
		return api.Snapshot{}, api.Errorf(http.StatusFailedDependency, "no snapshot was made: within %v, %s did not confirm that all saves in the directory are stored. "+
			"Try again later, or allow an incomplete snapshot", timeout, strings.Join(creation.UnconfirmedSites, ", "))
	}
	created, err := s.publishSnapshot(ctx, creation)
	if err != nil {
		return api.Snapshot{}, err
	}
	described, err := s.describeSnapshot(created)
	_, _ = s.recordActorAction(ctx, "create_snapshot", created.Path, "%s", described.DescribeCreation())
	return described, err
}

func (s *Service) findSnapshotDirectory(text string) (directoryID uint64, _ error) {
	storedPath, err := s.parseStoredPath(text)
	if err != nil {
		return 0, err
	}
	err = s.site.Replica.Read(func(view *replica.View) error {
		_, node, err := view.LookupPath(storedPath)
		switch directoryID = node.Directory.GetId(); {
		case err != nil || directoryID != 0:
			return err
		case node.IsLive():
			return api.Errorf(http.StatusBadRequest, "%q is a file, expected a directory", storedPath)
		}
		return api.Errorf(http.StatusNotFound, "there is no directory %q", storedPath)
	})
	return directoryID, err
}

// requireSnapshotFormat keeps snapshots from the gateways and collectors of earlier releases, which stop at that format version.
func (s *Service) requireSnapshotFormat() error {
	if version := s.site.Index.FormatVersion(); version < namespace.FormatVersion4 {
		return api.Errorf(http.StatusConflict, "the volume has format version %d, expected %d; `sitefs doctor` names the gateways to upgrade", version, namespace.FormatVersion4)
	}
	return nil
}

// checkSnapshotName returns an error if the directory of creation has a snapshot of that name, or the volume has too many.
func (s *Service) checkSnapshotName(creation *record.NamedSnapshot) error {
	snapshots, err := s.site.Index.ListNamedSnapshots()
	isTaken := slices.ContainsFunc(snapshots, func(other *record.NamedSnapshot) bool {
		return other.DirectoryId == creation.DirectoryId && namespace.FoldName(other.Name) == namespace.FoldName(creation.Name)
	})
	switch {
	case isTaken:
		return api.Errorf(http.StatusConflict, "the directory has a snapshot named %q already", creation.Name)
	case len(snapshots) >= maxSnapshotCount:
		return api.Errorf(http.StatusConflict, "the volume has %d snapshots, expected fewer than %d; release some", len(snapshots), maxSnapshotCount)
	}
	return err
}

func (s *Service) publishSnapshot(ctx context.Context, creation *record.NamedSnapshot) (*record.NamedSnapshot, error) {
	if err := s.requireStore(); err != nil {
		return nil, err
	}
	// A client that disconnects now does not get the error below.
	if err := s.publish(context.WithoutCancel(ctx), namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_Creation{Creation: creation}})); err != nil {
		// The record stays queued, and would keep the state at the end of the outage.
		s.requests.startTask(func(ctx context.Context) { _ = s.site.Feed.Publish(ctx, newReleaseRecord(creation.Id)) })
		return nil, api.Errorf(http.StatusServiceUnavailable, "no snapshot was made, because the store does not answer")
	}
	created, err := s.site.Index.GetNamedSnapshot(creation.Id)
	if created == nil && err == nil {
		err = cmp.Or(s.checkSnapshotName(creation), api.Errorf(http.StatusConflict, "no snapshot was made: the directory has been removed, or is not stored yet"))
	}
	return created, err
}

func newReleaseRecord(id uint64) *record.Record {
	return namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_ReleasedId{ReleasedId: id}})
}

// ReleaseSnapshot ends a named snapshot at every site. The next garbage collection deletes what only it has kept.
func (s *Service) ReleaseSnapshot(ctx context.Context, request api.IDRequest) (api.Result, error) {
	if err := s.requireIndex(); err != nil {
		return api.Result{}, err
	}
	id, err := strconv.ParseUint(strings.TrimSpace(request.ID), 16, 64)
	if err != nil {
		return api.Result{}, api.Errorf(http.StatusBadRequest, "the ID is %q, expected 16 hexadecimal digits from `sitefs snapshot`", request.ID)
	}
	snapshot, err := s.site.Index.GetNamedSnapshot(id)
	if snapshot == nil {
		return api.Result{}, cmp.Or(err, api.Errorf(http.StatusNotFound, "there is no snapshot with the ID %q", request.ID))
	}
	if err := s.publish(ctx, newReleaseRecord(id)); err != nil {
		return api.Result{}, err
	}
	return s.recordActorAction(ctx, "release_snapshot", snapshot.Path, "Released snapshot %016x, %q of /%s.", id, snapshot.Name, snapshot.Path)
}
