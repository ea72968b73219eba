package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// resolutionWorkerCount hides the latency of the store: a resolution costs two requests.
const resolutionWorkerCount = 64

// resolutionTask is one request of a bulk resolution.
type resolutionTask struct {
	item    conflict
	request api.ResolveRequest
	result  *api.Resolution
}

func (s *Service) listCopies() ([]conflict, error) {
	if err := s.requireIndex(); err != nil {
		return nil, err
	}
	return s.selectConflicts(func(*record.Report) bool { return false })
}

// ResolveConflicts applies one choice to the conflict copies that request selects, in the order of their paths.
func (s *Service) ResolveConflicts(ctx context.Context, request api.ResolveManyRequest) ([]api.Resolution, error) {
	if (request.ID == "") == (request.Path == "") || request.Path != "" && request.OriginalID != "" {
		return nil, api.Errorf(http.StatusBadRequest, "expected either path, or id with an optional original_id")
	}
	if err := request.ValidateKeep(); err != nil {
		return nil, err
	}
	copies, err := s.selectCopies(request)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(copies, func(a, b conflict) int { return strings.Compare(a.CopyPath, b.CopyPath) })
	requests := make([]api.ResolveRequest, len(copies))
	for index, item := range copies {
		requests[index] = api.ResolveRequest{ID: item.ID, Keep: request.Keep, OriginalID: request.OriginalID}
	}
	return s.resolveCopies(ctx, copies, requests, request.DryRun), nil
}

func (s *Service) selectCopies(request api.ResolveManyRequest) ([]conflict, error) {
	if request.ID != "" {
		item, err := s.findConflict(request.ID, true)
		return []conflict{item}, err
	}
	path, err := s.parseStoredPath(request.Path)
	if err != nil {
		return nil, err
	}
	copies, err := s.listCopies()
	copies = slices.DeleteFunc(copies, func(item conflict) bool { return !api.IsWithin(item.Path, path) && !api.IsWithin(item.CopyPath, path) })
	if err == nil && len(copies) == 0 {
		err = api.Errorf(http.StatusNotFound, "no conflict copy is at or beneath /%s; `sitefs conflicts` lists them", path)
	}
	return copies, err
}

// ResolveEach returns the result of each request, at its index.
func (s *Service) ResolveEach(ctx context.Context, requests []api.ResolveRequest, isDryRun bool) ([]api.Resolution, error) {
	copies, err := s.listCopies()
	if err != nil {
		return nil, err
	}
	return s.resolveCopies(ctx, copies, requests, isDryRun), nil
}

func (s *Service) resolveCopies(ctx context.Context, copies []conflict, requests []api.ResolveRequest, isDryRun bool) []api.Resolution {
	copiesByID := map[string]conflict{}
	for _, item := range copies {
		copiesByID[item.ID] = item
	}
	results, tasksByOriginal := make([]api.Resolution, len(requests)), map[namespace.Key][]resolutionTask{}
	for index, request := range requests {
		item, isListed := copiesByID[request.ID]
		delete(copiesByID, request.ID)
		results[index] = api.Resolution{Conflict: item.Conflict, Keep: request.Keep}
		if !isListed {
			results[index].Error = "the conflict has been resolved, or its copy has changed"
		} else if err := request.Validate(item.Conflict); err != nil {
			results[index].Error = err.Error()
		} else {
			tasksByOriginal[item.originalKey] = append(tasksByOriginal[item.originalKey], resolutionTask{item, request, &results[index]})
		}
	}
	var workers errgroup.Group
	workers.SetLimit(resolutionWorkerCount)
	for _, tasks := range tasksByOriginal {
		workers.Go(func() error {
			s.resolveOriginal(ctx, tasks, isDryRun)
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	return results
}

// resolveOriginal runs the tasks for the copies of one file in series, since each can change that file. None of
// them overrides a version that was saved after the conflicts were listed.
func (s *Service) resolveOriginal(ctx context.Context, tasks []resolutionTask, isDryRun bool) {
	isReplacement := func(task resolutionTask) bool { return task.request.Keep == api.KeepCopy }
	ordered := slices.DeleteFunc(slices.Clone(tasks), isReplacement)
	replacementCount := len(tasks) - len(ordered)
	for _, task := range tasks {
		if isReplacement(task) && replacementCount == 1 {
			ordered = append(ordered, task)
		} else if isReplacement(task) {
			task.result.Error = task.item.Path + " has several conflict copies, and only one can replace it: resolve that one by itself"
		}
	}
	originalID, listed := tasks[0].item.GetOriginalID(), s.lookupVersion(tasks[0].item.originalKey)
	for _, task := range ordered {
		// Keeping the original saves its data again, under a new ID.
		current := s.lookupVersion(task.item.originalKey)
		hasListedData := api.FormatID(listed.GetSaveId()) == originalID && current.GetIsConfirmation() && namespace.GetDataID(current) == namespace.GetDataID(listed)
		if task.request.OriginalID = originalID; hasListedData {
			task.request.OriginalID, task.item.Original = api.FormatID(current.SaveId), api.NewVersion(current)
		}
		var access copyAccess
		var err error
		if isDryRun {
			access, err = s.prepareResolution(ctx, task.item, task.request)
		} else {
			_, access.revoked, err = s.applyResolution(ctx, task.item, task.request)
		}
		if err != nil {
			task.result.Error = err.Error()
		} else {
			task.result.Detail = s.describeRevocation(access.revoked)
		}
	}
}

// lookupVersion returns what key shows, or nil. The resolution meets any error again.
func (s *Service) lookupVersion(key namespace.Key) (version *record.Version) {
	_ = s.site.Replica.Read(func(view *replica.View) error {
		node, err := view.Lookup(key)
		version = node.Version
		return err
	})
	return version
}
