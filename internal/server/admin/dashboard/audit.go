package dashboard

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"sitefs/internal/server/admin/api"
)

// AuditBackend is the part of Backend that the page of the audit trail uses.
type AuditBackend interface {
	SearchAuditLog(context.Context, api.AuditRequest) ([]api.AuditRecord, error)
}

// auditPage is the result of Request, newest first.
type auditPage struct {
	Request       api.AuditRequest
	Records, Gaps []api.AuditRecord
	// EarlierURL is empty if there are no earlier records.
	EarlierURL string
}

func (d *dashboard) loadAudit(request *http.Request, data *page) error {
	search := api.AuditRequest{
		Path: data.Path, User: request.FormValue("user"), Action: request.FormValue("action"), Until: request.FormValue("until"), Limit: strconv.Itoa(rowsPerPage),
	}
	records, err := d.backend.SearchAuditLog(request.Context(), search)
	data.Audit.Request = search
	var earlierTime time.Time
	for _, record := range slices.Backward(records) {
		if record.IsGap() {
			data.Audit.Gaps = append(data.Audit.Gaps, record)
		} else if data.Audit.Records = append(data.Audit.Records, record); len(data.Audit.Records) == rowsPerPage {
			earlierTime = record.Time.Add(-time.Nanosecond)
		}
		if record.IsGap() && record.Detail == api.DetailSearchEnded {
			earlierTime = record.Time
		}
	}
	if !earlierTime.IsZero() {
		data.Audit.EarlierURL = "?" + url.Values{"path": {search.Path}, "user": {search.User}, "action": {search.Action}, "until": {earlierTime.UTC().Format(time.RFC3339Nano)}}.Encode()
	}
	return err
}
