package admin

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
)

const (
	maxAuditRecordCount = 100_000
	reportTimeout       = 5 * time.Second
)

// ListOpenFiles returns this site's SMB handles.
func (s *Service) ListOpenFiles(context.Context, api.Empty) ([]api.OpenFile, error) {
	files := []api.OpenFile{}
	for _, open := range s.config.FileServer.GetServer().ListOpens() {
		path := open.Path
		if open.Stream != "" {
			path += ":" + open.Stream
		}
		files = append(files, api.OpenFile{
			ID: strconv.FormatUint(open.ID, 10), Path: path, User: open.User, Address: open.Address, LockCount: open.LockCount,
			IsWriter: open.Access&(security.FileWriteData|security.FileAppendData) != 0, OpenTime: open.OpenedAt, IsDisconnected: open.IsDisconnected,
		})
	}
	return files, nil
}

// CloseOpenFile closes a handle by force. Its unflushed writes become a cut-off save.
func (s *Service) CloseOpenFile(ctx context.Context, request api.IDRequest) (api.Result, error) {
	files, _ := s.ListOpenFiles(ctx, api.Empty{})
	for _, file := range files {
		if id, _ := strconv.ParseUint(file.ID, 10, 64); file.ID == request.ID && s.config.FileServer.GetServer().CloseOpen(id) {
			return s.recordAction("force_close", file.Path, "Closed %s, which %s had open.", file.Path, file.User)
		}
	}
	return api.Result{}, api.Errorf(http.StatusNotFound, "no open file has ID %q; `sitefs open-files` lists them", request.ID)
}

func parseSwitch(request api.SwitchRequest) (isEnabled bool, text string, err error) {
	switch {
	case request.Enabled == nil:
		return false, "", api.Errorf(http.StatusBadRequest, "enabled is missing, expected true or false")
	case *request.Enabled:
		return true, "on", nil
	}
	return false, "off", nil
}

// SetTrace switches the logging of SMB requests until the gateway restarts.
func (s *Service) SetTrace(_ context.Context, request api.SwitchRequest) (api.Result, error) {
	isEnabled, text, err := parseSwitch(request)
	if err != nil {
		return api.Result{}, err
	}
	s.config.FileServer.GetServer().SetTracing(isEnabled)
	return s.recordAction("set_trace", "", "The SMB trace is %s.", text)
}

// SetServing closes or reopens the share, and reports to the other sites. A restart reopens it too.
func (s *Service) SetServing(ctx context.Context, request api.SwitchRequest) (api.Result, error) {
	isEnabled, text, err := parseSwitch(request)
	if err == nil {
		err = s.config.FileServer.SetServing(ctx, isEnabled)
	}
	if err != nil {
		return api.Result{}, err
	}
	// A gateway that is stopped next leaves this as its last report. The regular one follows otherwise.
	s.reportStatus(ctx)
	return s.recordAction("set_serving", "", "SMB service is %s.", text)
}

// reportStatus tries to publish the site's status now.
func (s *Service) reportStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, _ = s.site.PublishStatus(ctx)
}

// SearchAuditLog returns the newest matching records of this site's audit log, oldest first.
func (s *Service) SearchAuditLog(ctx context.Context, request api.AuditRequest) ([]api.AuditRecord, error) {
	path, err := s.resolveStoredPath(cmp.Or(request.Path, "/"))
	if err != nil {
		return nil, err
	}
	limit, err := strconv.Atoi(cmp.Or(request.Limit, "100"))
	if err != nil || limit < 1 || limit > maxAuditRecordCount {
		return nil, api.Errorf(http.StatusBadRequest, "limit is %q, expected 1 to %d", request.Limit, maxAuditRecordCount)
	}
	return s.config.Audit.Search(ctx, path, request.User, limit)
}
