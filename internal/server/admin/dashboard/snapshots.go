package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

// SnapshotBackend is the part of Backend that the page of named snapshots uses.
type SnapshotBackend interface {
	ListSnapshots(context.Context, api.PathRequest) ([]api.Snapshot, error)
	CreateSnapshot(context.Context, api.CreateSnapshotRequest) (api.Snapshot, error)
	ReleaseSnapshot(context.Context, api.IDRequest) (api.Result, error)
}

func (d *dashboard) loadSnapshots(request *http.Request, data *page) error {
	snapshots, err := d.backend.ListSnapshots(request.Context(), api.PathRequest{})
	snapshots = filterRows(snapshots, data.Path, d.getSharePaths(), func(snapshot api.Snapshot) ([]string, string) {
		return []string{snapshot.Path, snapshot.Location}, snapshot.User
	})
	data.Snapshots, data.Pager = selectPage(request, snapshots)
	return err
}

func (d *dashboard) describeSnapshotAction(request *http.Request) (*confirmation, error) {
	if request.FormValue("id") != "" {
		return d.describeSnapshotRelease(request)
	}
	creation := api.CreateSnapshotRequest{Path: request.FormValue("directory"), Name: request.FormValue("name"), AllowsIncomplete: request.FormValue("incomplete") != ""}
	status, err := d.backend.GetPathStatus(request.Context(), api.PathRequest{Path: creation.Path})
	outcome := "no snapshot is made."
	if creation.AllowsIncomplete {
		outcome = "the snapshot is made anyway, and marked as incomplete."
	}
	return &confirmation{
		Path: status.Path, Button: "Make snapshot",
		Effects: []string{
			fmt.Sprintf("The directory is kept as it is now, as “%s”, until the snapshot is released.", strings.TrimSpace(creation.Name)),
			fmt.Sprintf("If an office has not stored its saves there within %g s, %s", api.DefaultSnapshotTimeout.Seconds(), outcome),
		},
		apply: func(ctx context.Context) (api.Result, error) {
			snapshot, err := d.backend.CreateSnapshot(ctx, creation)
			return api.Result{Message: snapshot.DescribeCreation()}, err
		},
	}, err
}

func (d *dashboard) describeSnapshotRelease(request *http.Request) (*confirmation, error) {
	snapshot, err := findRow(request, d.backend.ListSnapshots, api.PathRequest{}, func(snapshot api.Snapshot) string { return snapshot.ID })
	return &confirmation{
		Path: snapshot.Location, Button: "Release",
		Effects: []string{
			fmt.Sprintf("The snapshot of %s can no longer be opened in any office.", display.FormatTime(snapshot.Time)),
			"This cannot be undone. The next garbage collection deletes the versions that only it has kept.",
		},
		apply: func(ctx context.Context) (api.Result, error) {
			return d.backend.ReleaseSnapshot(ctx, api.IDRequest{ID: snapshot.ID})
		},
	}, err
}
