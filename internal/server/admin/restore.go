package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/presence"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/admin/restore"
	"sitefs/internal/storage/record"
)

const (
	progressInterval    = 250 * time.Millisecond
	pendingPollInterval = 20 * time.Millisecond
	damagePollInterval  = time.Second
)

// serveRestore streams JSON lines. A client that disconnects ends the restore.
func (s *Service) serveRestore(writer http.ResponseWriter, httpRequest *http.Request) {
	var request api.RestoreRequest
	err := httpserver.DecodeRequest(httpRequest, &request)
	if err == nil {
		request, err = s.parseRestoreRequest(httpRequest.Context(), request)
	}
	if err == nil && !s.isRestoring.CompareAndSwap(false, true) {
		err = api.Errorf(http.StatusConflict, "another restore is running at this site")
	}
	if err != nil {
		httpserver.WriteError(writer, err)
		return
	}
	defer s.isRestoring.Store(false)
	writer.Header().Set("Content-Type", "application/x-ndjson")
	var mu sync.Mutex
	encoder := json.NewEncoder(writer)
	send := func(update api.RestoreUpdate) {
		mu.Lock()
		defer mu.Unlock()
		if encoder.Encode(update) == nil && update.RestoreItem == nil {
			_ = http.NewResponseController(writer).Flush()
		}
	}
	job := s.newRestoreJob(httpRequest.Context(), request, func(item api.RestoreItem) { send(api.RestoreUpdate{MessageType: api.MessageItem, RestoreItem: &item}) })
	ctx, stopProgress := context.WithCancel(httpRequest.Context())
	var progress sync.WaitGroup
	progress.Go(func() {
		_ = repeat(ctx, progressInterval, func() { send(api.RestoreUpdate{MessageType: api.MessageProgress, RestoreCounts: new(job.GetCounts())}) })
	})
	err = s.runRestore(ctx, job)
	stopProgress()
	progress.Wait()
	last := api.RestoreUpdate{MessageType: api.MessageSummary, RestoreCounts: new(job.GetCounts())}
	if err != nil {
		last.MessageType, last.Error = api.MessageError, err.Error()
	}
	send(last)
}

// RestoreVersion restores the version of a file that request.VersionID names.
func (s *Service) RestoreVersion(ctx context.Context, request api.RestoreRequest) (api.Result, error) {
	if request.VersionID == "" {
		return api.Result{}, api.Errorf(http.StatusBadRequest, "version_id is empty, expected the ID of a version")
	}
	request, err := s.parseRestoreRequest(ctx, request)
	if err != nil {
		return api.Result{}, err
	}
	var item api.RestoreItem
	switch err := s.runRestore(ctx, s.newRestoreJob(ctx, request, func(done api.RestoreItem) { item = done })); {
	case err != nil:
		return api.Result{}, err
	case item.Action == api.ActionSkip:
		return api.Result{}, api.Errorf(http.StatusConflict, "/%s was not restored: %s", request.Path, item.Detail)
	case item.Action == "":
		return api.Result{Path: request.Path, Message: "/" + request.Path + " already has the content of that version."}, nil
	}
	return api.Result{Path: request.Path, Message: "Restored /" + request.Path + ". Its other versions stay in its history." + formatNote(item.Detail)}, nil
}

func (s *Service) newRestoreJob(ctx context.Context, request api.RestoreRequest, onItem func(api.RestoreItem)) *restore.Job {
	detail := "restore to " + request.At.Format(time.RFC3339)
	if request.VersionID != "" {
		detail = "restore to version " + request.VersionID
	}
	return &restore.Job{History: s.site.History, Replica: s.site.Replica, Request: request, AuthorName: getActor(ctx).getAuthorName(), DescribeRevocation: s.describeRevocation, OnItem: func(item api.RestoreItem) {
		if !request.DryRun && item.Action != api.ActionKeep && item.Action != api.ActionSkip {
			s.Audit(ctx, api.AuditRecord{Action: item.Action, Path: item.Path, Detail: detail})
		}
		onItem(item)
	}}
}

func (s *Service) parseRestoreRequest(ctx context.Context, request api.RestoreRequest) (_ api.RestoreRequest, err error) {
	if request.Path, err = s.parseStoredPath(request.Path); err != nil {
		return request, err
	}
	if request.VersionID != "" {
		if !request.At.IsZero() || request.User != "" || request.DeleteNewer {
			return request, api.Errorf(http.StatusBadRequest, "version_id excludes at, user and delete_newer")
		}
	} else if request.At.Before(time.Unix(0, 0)) || request.At.After(time.Now().Add(time.Second)) {
		return request, api.Errorf(http.StatusBadRequest, "at is %s, expected a time between 1970 and now", request.At.Format(time.RFC3339))
	}
	if request.User != "" && request.DeleteNewer {
		return request, api.Errorf(http.StatusBadRequest, "user and delete_newer exclude each other")
	}
	if err := s.requireStore(); err != nil {
		return request, err
	}
	if !s.site.Feed.IsCurrent() {
		return request, api.Errorf(http.StatusServiceUnavailable, "the gateway is behind the feed; try again when it has caught up")
	}
	if err := s.readFeedToEnd(ctx); err != nil {
		return request, err
	}
	// Pending changes are read first, so that one that is stored meanwhile is in the index.
	hasPending := len(s.listPendingWithin(request.Path)) > 0
	components, err := s.site.History.ResolvePath(request.Path)
	if err == nil && !hasPending && !components[len(components)-1].Exists() {
		err = api.Errorf(http.StatusNotFound, "no file or directory has had the path %q", request.Path)
	}
	return request, err
}

// readFeedToEnd returns once the index has every change that was stored before the call. A record of this site follows those.
func (s *Service) readFeedToEnd(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if _, err := s.site.PublishStatus(ctx); err != nil {
		return api.Errorf(http.StatusServiceUnavailable, "the gateway cannot confirm that it has the latest changes: %v", err)
	}
	return nil
}

// waitForRemoteCloses lets the announcement arrive if another site has just closed its last writer at or beneath path.
func (s *Service) waitForRemoteCloses(ctx context.Context, path string) {
	const timeout, pollInterval = 3 * time.Second, 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isWriter := func(editor presence.Editor) bool { return editor.IsWriter }
	for ctx.Err() == nil && slices.ContainsFunc(s.config.Presence.ListRemoteEditors(path), isWriter) {
		_ = platform.Sleep(ctx, platform.System{}, pollInterval)
	}
}

// runRestore first lets this site store its changes beneath the path, since history is in the store.
func (s *Service) runRestore(ctx context.Context, job *restore.Job) error {
	job.ClockOffsets = s.sites.ListWrongClocks(restore.MinClockOffset)
	var err error
	if job.ClockErrors, err = s.site.FindClockErrors(job.Request.At); err != nil {
		return err
	}
	if job.Request.VersionID == "" && s.requireStore() == nil {
		maps.Copy(job.ClockOffsets, s.findPastClockErrors(ctx, job.Request.At))
	}
	s.waitForRemoteCloses(ctx, job.Request.Path)
	// Drafts come first: one that becomes a version meanwhile then shows in the pending changes.
	job.FlushedPaths = s.listDraftsWithin(job.Request.Path)
	job.ListOpenFiles = func() []api.OpenFile {
		files, _ := s.ListOpenFiles(ctx, api.Empty{}) // It cannot fail.
		for _, editor := range s.config.Presence.ListRemoteEditors(job.Request.Path) {
			files = append(files, api.OpenFile{Path: editor.Path, User: editor.User + " at " + editor.Site, IsWriter: editor.IsWriter})
		}
		return files
	}
	for changeIDs := s.listPendingWithin(job.Request.Path); ; {
		var err error
		job.DamageReports, _, err = s.site.Index.SelectReports(func(report *record.Report) bool { return report.Kind == record.Report_KIND_DAMAGED_CONTENT })
		if err != nil {
			return err
		}
		changeIDs = s.omitDamagedFiles(changeIDs, job.DamageReports)
		waitContext, cancel := context.WithTimeout(ctx, damagePollInterval)
		err = s.waitUntilStored(waitContext, changeIDs)
		if cancel(); err == nil {
			return s.runWithStore(ctx, job.Run)
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}

// findPastClockErrors finds the clocks that were wrong at instant, also if they have been corrected since.
func (s *Service) findPastClockErrors(ctx context.Context, instant time.Time) map[string]time.Duration {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if origin, _ := bucketcopy.ReadOrigin(ctx, s.site.Store); origin.IsCopy { // A copied batch has the time of the copy.
		if copyTime, err := bucketcopy.ReadCopyTime(ctx, platform.System{}, s.site.Store); err == nil && instant.Before(copyTime.Add(time.Minute)) {
			return nil
		}
	}
	offsets, _ := s.site.Feed.Log().FindClockErrors(ctx, s.site.Index.Position(), instant, restore.MinClockOffset) // A partial result is valid.
	return offsets
}

// omitDamagedFiles returns changeIDs without the changes of the files whose upload waits for a repair, which may never come.
// A reader's report of the stored version does not show that: a pending save may not need the damaged bytes.
func (s *Service) omitDamagedFiles(changeIDs []uint64, reports []*record.Report) []uint64 {
	isDamaged := map[uint64]bool{}
	for _, report := range reports {
		_ = s.site.Replica.Read(func(view *replica.View) error {
			key := namespace.NewKey(report.DirectoryId, report.Name)
			changes := slices.Concat(view.GetQueue(key), view.GetSuperseded(key))
			if slices.ContainsFunc(changes, func(change *record.Change) bool { return restore.IsReportOfSave(report, change.GetFile().GetVersion()) }) {
				for _, change := range changes {
					isDamaged[change.Id] = true
				}
			}
			return nil
		})
	}
	return slices.DeleteFunc(changeIDs, func(id uint64) bool { return isDamaged[id] })
}

// waitUntilStored returns when none of the changes is pending, or the store is unreachable.
func (s *Service) waitUntilStored(ctx context.Context, changeIDs []uint64) error {
	for {
		_ = s.site.Replica.Read(func(view *replica.View) error {
			for len(changeIDs) > 0 && view.GetChange(changeIDs[0]) == nil {
				changeIDs = changeIDs[1:]
			}
			return nil
		})
		if len(changeIDs) == 0 {
			return nil
		}
		if err := cmp.Or(s.requireStore(), platform.Sleep(ctx, platform.System{}, pendingPollInterval)); err != nil {
			return err
		}
	}
}
