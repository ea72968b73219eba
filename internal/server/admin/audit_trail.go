package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/audit"
	"sitefs/internal/storage/record"
)

const (
	maxAuditRecordCount = 100_000
	// auditRequestTimeout bounds the wait for the sites that have not been silent for long enough to count as disconnected.
	auditRequestTimeout = 10 * time.Second
)

// storeAuditRecords starts once the bucket has proved to be that of the volume.
func (s *Service) storeAuditRecords(ctx context.Context) error {
	if s.site.Feed.WaitCaughtUp(ctx) != nil {
		return nil
	}
	return s.auditTrail.Run(ctx)
}

// SearchAuditLog returns the newest matching records of all sites, oldest first, and a gap for whatever may be missing.
func (s *Service) SearchAuditLog(ctx context.Context, request api.AuditRequest) ([]api.AuditRecord, error) {
	query, err := s.parseAuditRequest(request)
	if err != nil {
		return nil, err
	}
	var registeredSites []string
	if err = s.requireStore(); err == nil {
		registeredSites, err = s.listRegisteredSites(ctx)
	}
	isStoreReachable := err == nil
	isKnownSite := func(site string) bool { return strings.EqualFold(site, query.Site) }
	if isStoreReachable && query.Site != "" && !isKnownSite(s.config.SiteName) && !slices.ContainsFunc(registeredSites, isKnownSite) {
		return nil, api.Errorf(http.StatusNotFound, "there is no site %q", query.Site)
	}
	coverage, err := s.requestAuditRecords(ctx, query, registeredSites, isStoreReachable)
	if err != nil {
		return nil, err
	}
	return s.auditTrail.Search(ctx, query, coverage)
}

func (s *Service) parseAuditRequest(request api.AuditRequest) (query audit.Query, err error) {
	query.User, query.Site = strings.TrimSpace(request.User), strings.TrimSpace(request.Site)
	query.Actions = strings.Fields(strings.ToLower(strings.ReplaceAll(request.Action, ",", " ")))
	for _, action := range query.Actions {
		if !slices.Contains(api.AuditActions, action) {
			return query, api.Errorf(http.StatusBadRequest, "action is %q, expected one of %s", action, strings.Join(api.AuditActions, ", "))
		}
	}
	if query.Path, err = s.resolveStoredPath(cmp.Or(request.Path, "/")); err != nil {
		return query, err
	}
	if query.Limit, err = strconv.Atoi(cmp.Or(request.Limit, "100")); err != nil || query.Limit < 1 || query.Limit > maxAuditRecordCount {
		return query, api.Errorf(http.StatusBadRequest, "limit is %q, expected 1 to %d", request.Limit, maxAuditRecordCount)
	}
	if request.Until != "" && query.Until.UnmarshalText([]byte(request.Until)) != nil {
		return query, api.Errorf(http.StatusBadRequest, "until is %q, expected a time such as 2027-03-01T14:30:00Z", request.Until)
	}
	return query, nil
}

// requestAuditRecords has the other sites store their latest records.
func (s *Service) requestAuditRecords(ctx context.Context, query audit.Query, registeredSites []string, isStoreReachable bool) (coverage audit.Coverage, err error) {
	request := s.requests.openRequest(registeredSites)
	defer request.close()
	coverage.IsStoreReachable = isStoreReachable
	if coverage.UnconfirmedSites, err = request.listUnconfirmedSites(); err != nil || len(coverage.UnconfirmedSites) == 0 || !isStoreReachable {
		return coverage, err
	}
	sites, err := s.listSites()
	if err != nil {
		return coverage, err
	}
	var skippedSites []string
	for _, site := range sites {
		if site.State == api.SiteDisconnected || !query.IncludesSite(site.Name) {
			skippedSites = append(skippedSites, site.Name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, auditRequestTimeout)
	defer cancel()
	_ = request.publish(ctx, &record.SiteRequest{Kind: &record.SiteRequest_IsForAudit{IsForAudit: true}}) // Then no site confirms.
	coverage.UnconfirmedSites, err = request.waitForSites(ctx, skippedSites)
	for _, confirmation := range request.listConfirmations() {
		coverage.LogIDs = append(coverage.LogIDs, confirmation.AuditLogId)
	}
	return coverage, err
}
