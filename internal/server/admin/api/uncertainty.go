package api

import (
	"fmt"

	"sitefs/internal/server/admin/display"
)

// maxReportAgeSeconds is the interval of a site's reports, with a margin for their delivery.
const maxReportAgeSeconds = 20

// describeSilence returns "" if the answering site hears from site, or does not need to.
func (s Status) describeSilence(site Site) string {
	switch {
	case site.State == SiteRetired:
	case site.Name == s.Site:
		if site.State != SiteConnected || site.FeedLagSeconds > 0 || !site.IsFeedLagKnown {
			return "this gateway is not up to date"
		}
	case site.State != SiteConnected:
		return fmt.Sprintf("%s is %s", site.Name, site.State)
	case site.ReportAgeSeconds > maxReportAgeSeconds:
		return fmt.Sprintf("%s has not reported for %s", site.Name, display.FormatSeconds(site.ReportAgeSeconds))
	}
	return ""
}

// ListSaveWarnings says which other sites may hold a later save of any file than the answering site shows.
func (s Status) ListSaveWarnings() (warnings []string) {
	for _, site := range s.Sites {
		switch silence := s.describeSilence(site); {
		case silence != "" && site.Name == s.Site:
			warnings = append(warnings, silence+", and may lack later saves")
		case silence != "":
			warnings = append(warnings, silence+", and may hold later saves")
		case site.Name != s.Site && site.State != SiteRetired && site.PendingCount > 0:
			warnings = append(warnings, fmt.Sprintf("%s has %s, and may hold later saves", site.Name, display.FormatCount(site.PendingCount, "unstored change")))
		}
	}
	return warnings
}

// ListEditorWarnings says why a list of editors may be incomplete.
func (s Status) ListEditorWarnings() (warnings []string) {
	for _, site := range s.Sites {
		if silence := s.describeSilence(site); silence != "" && site.Name == s.Site {
			warnings = append(warnings, silence+", so the editors in other offices are unknown")
		} else if silence != "" {
			warnings = append(warnings, silence+", so its editors are unknown")
		}
	}
	return warnings
}
