package admin

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Before a named snapshot or a search of the audit trail, every gateway confirms a record.SiteRequest. The exchange keeps
// no state: a gateway that restarts meanwhile may not answer, and then counts as unconfirmed.

const (
	requestPollInterval = 20 * time.Millisecond
	// listSitesTimeout, api.MaxSnapshotTimeout and storeTimeout add up to less than the timeout of api.Client.
	listSitesTimeout = 8 * time.Second
	// maxRequestAge spares a gateway that replays the feed the answers to old requests, and allows for a wrong clock.
	maxRequestAge = 24 * time.Hour
	// maxRequestTaskCount bounds the tasks that wait for runTasks. It is far above the number of concurrent requests.
	maxRequestTaskCount = 1024
)

// siteRequests tracks the requests of this gateway, and answers those of the others.
type siteRequests struct {
	service *Service
	tasks   chan func(context.Context)

	mu   sync.Mutex
	byID map[uint64]*siteRequest
}

// siteRequest is an open request of this gateway.
type siteRequest struct {
	*siteRequests
	id              uint64
	registeredSites []string
	// confirmations, by site, is guarded by mu.
	confirmations map[string][]*record.SiteConfirmation
}

func newSiteRequests(service *Service) *siteRequests {
	return &siteRequests{service: service, tasks: make(chan func(context.Context), maxRequestTaskCount), byID: map[uint64]*siteRequest{}}
}

// startTask does not block. It drops task if too many wait.
func (r *siteRequests) startTask(task func(context.Context)) {
	select {
	case r.tasks <- task:
	default:
	}
}

func (r *siteRequests) runTasks(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		select {
		case task := <-r.tasks:
			running.Go(func() { task(ctx) })
		case <-ctx.Done():
			return nil
		}
	}
}

// observeRecord takes a record that site has put in batch.
func (r *siteRequests) observeRecord(batch *record.Batch, site string, change *record.Record) {
	if request := change.GetSiteRequest(); request != nil && site != r.service.config.SiteName && time.Since(time.Unix(0, batch.Time)) < maxRequestAge {
		r.startTask(func(ctx context.Context) { r.service.confirmRequest(ctx, request) })
	}
	if confirmation := change.GetSiteConfirmation(); confirmation != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if request := r.byID[confirmation.RequestId]; request != nil {
			request.confirmations[site] = append(request.confirmations[site], confirmation)
		}
	}
}

func (s *Service) confirmRequest(ctx context.Context, request *record.SiteRequest) {
	ctx, cancel := context.WithTimeout(ctx, api.MaxSnapshotTimeout)
	defer cancel()
	confirmation := &record.SiteConfirmation{RequestId: request.Id}
	var err error
	switch kind := request.Kind.(type) {
	case *record.SiteRequest_DirectoryId:
		err = s.waitForOwnChanges(ctx, kind.DirectoryId)
	case *record.SiteRequest_IsForAudit:
		confirmation.AuditLogId, err = s.auditTrail.StoreRecords(ctx)
	default:
		return
	}
	if err == nil {
		err = s.site.Feed.Publish(ctx, &record.Record{Kind: &record.Record_SiteConfirmation{SiteConfirmation: confirmation}})
	}
	if err != nil {
		s.config.Logger.Info("the request of another site was not confirmed", "error", err)
	}
}

// listRegisteredSites also finds a new site that was cut off before its first status.
func (s *Service) listRegisteredSites(ctx context.Context) (sites []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listSitesTimeout)
	defer cancel()
	var page objectstore.Page
	err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
		page, err = s.site.Store.List(ctx, objectstore.ListOptions{Prefix: record.AcknowledgementPrefix, Delimiter: "/"})
		return err
	})
	for _, prefix := range page.CommonPrefixes {
		sites = append(sites, path.Base(prefix))
	}
	return sites, err
}

// openRequest returns a request to registeredSites and to those with a status, which the caller must close.
func (r *siteRequests) openRequest(registeredSites []string) *siteRequest {
	request := &siteRequest{r, platform.NewID(platform.System{}), registeredSites, map[string][]*record.SiteConfirmation{}}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byID[request.id] = request
	return request
}

func (r *siteRequest) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.byID, r.id)
}

func (r *siteRequest) publish(ctx context.Context, message *record.SiteRequest) error {
	message.Id = r.id
	return r.service.site.Feed.Publish(ctx, &record.Record{Kind: &record.Record_SiteRequest{SiteRequest: message}})
}

// listUnconfirmedSites omits this site and the retired ones.
func (r *siteRequest) listUnconfirmedSites() ([]string, error) {
	statuses, err := r.service.site.Index.ListSites()
	isRetired := map[string]bool{}
	for _, site := range r.registeredSites {
		isRetired[site] = false
	}
	for _, status := range statuses {
		isRetired[status.Site] = status.IsRetired
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isRetired)), func(site string) bool {
		return isRetired[site] || site == r.service.config.SiteName || r.confirmations[site] != nil
	}), err
}

// waitForSites returns listUnconfirmedSites once that has only skippedSites, or when ctx ends.
func (r *siteRequest) waitForSites(ctx context.Context, skippedSites []string) (unconfirmedSites []string, err error) {
	_ = pollUntil(ctx, func() (bool, error) {
		unconfirmedSites, err = r.listUnconfirmedSites()
		return !slices.ContainsFunc(unconfirmedSites, func(site string) bool { return !slices.Contains(skippedSites, site) }), err
	})
	return unconfirmedSites, err
}

func (r *siteRequest) listConfirmations() []*record.SiteConfirmation {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(slices.Collect(maps.Values(r.confirmations))...)
}

// pollUntil calls isDone at least once.
func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if err := platform.Sleep(ctx, platform.System{}, requestPollInterval); err != nil {
			return err
		}
	}
}
