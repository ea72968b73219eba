package portal

import (
	"bytes"
	"embed"
	"html/template"
	"maps"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

//go:embed assets
var assets embed.FS

// rowsPerPage lets one form resolve the conflicts of a large sheet set.
const rowsPerPage = 250

// commandHintPattern matches the clause in an error of package admin that names an administrator's command.
var commandHintPattern = regexp.MustCompile("; (see )?`sitefs [^`]*`.*$")

// page is the data of a template.
type page struct {
	// Tab is the link in the header that is marked as current.
	Tab, Title string
	// User is empty before a logon.
	Site, User, CSRFToken, URL string
	ConflictCount, NoticeCount int
	Outcome                    *outcome
	// IsRefreshed makes the browser load the page again every few seconds.
	IsRefreshed bool
	// IsOutdated means that the office cannot reach the store, or lacks recent changes.
	IsOutdated bool
	Data       any
}

func (p *Portal) parseTemplates() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"escape": display.Escape, "formatBytes": display.FormatBytes, "formatCount": display.FormatCount[int], "formatTime": formatTime,
		"formatUser":   func(user string) string { return display.Escape(strings.TrimSuffix(user, api.PortalSuffix)) },
		"isFromPortal": func(user string) bool { return strings.HasSuffix(user, api.PortalSuffix) }, "hasSeveralShares": func() bool { return len(p.config.Shares) > 1 },
		"getName": p.getName, "getParent": getParent, "listLinks": p.listLinks, "formatPath": p.formatPath, "encodePath": p.encodePath,
	}).ParseFS(assets, "assets/*.html"))
}

// formatTime uses the gateway's time zone, which is that of its office.
func formatTime(instant time.Time) string { return instant.Local().Format("2 Jan 2006, 15:04:05 MST") }

func (p *Portal) writePage(writer http.ResponseWriter, status int, templateName string, data page) {
	var body bytes.Buffer
	data.Site = p.config.SiteName
	if err := p.templates.ExecuteTemplate(&body, templateName, data); err != nil {
		p.config.Logger.Error("cannot render a portal page", "template", templateName, "error", err)
		http.Error(writer, "The page could not be rendered.", http.StatusInternalServerError)
		return
	}
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // A write fails too if this does.
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(status)
	_, _ = body.WriteTo(writer)
}

func (r *userRequest) renderPage(templateName string, data page) error {
	r.writeUserPage(http.StatusOK, templateName, data)
	return nil
}

func (r *userRequest) writeUserPage(status int, templateName string, data page) {
	data.User, data.CSRFToken, data.URL = r.token.Name, r.csrfToken, r.request.URL.RequestURI()
	data.IsOutdated = !r.site.Monitor.IsReachable() || !r.site.Feed.IsCurrent()
	if status == http.StatusOK {
		data.Outcome = r.outcome.Swap(nil)
	}
	if lists, err := r.listConflicts(); err == nil {
		data.ConflictCount = len(lists.own) + len(lists.cutOffSaves)
		for _, notice := range lists.notices {
			if notice.MayDismiss || notice.MayRecover { // The others wait for a colleague.
				data.NoticeCount++
			}
		}
	}
	r.writePage(r.writer, status, templateName, data)
}

func (r *userRequest) renderError(err error) {
	status, sentence := r.convertError(err)
	title := "That did not work"
	if status == http.StatusNotFound {
		title = "Not found"
	}
	r.writeUserPage(status, "error", page{Title: title, Data: sentence})
}

// describeError returns err as a sentence for the user.
func (r *userRequest) describeError(err error) string {
	_, sentence := r.convertError(err)
	return sentence
}

// convertError returns the HTTP status and the sentence for err. An unexpected error can name other files, so it is only logged.
func (r *userRequest) convertError(err error) (status int, sentence string) {
	if status = api.ConvertError(err).Status; status != http.StatusInternalServerError {
		return status, formatSentence(err.Error())
	}
	r.config.Logger.Warn("portal request failed", "user", r.token.Name, "url", r.request.URL.Path, "error", err)
	// A request that started before the outage was detected returns the store's own error.
	if !r.site.Monitor.IsReachable() || r.site.Monitor.LastError() != nil {
		return http.StatusServiceUnavailable, "This needs the store, which is unreachable."
	}
	return status, "The gateway could not complete this. Try again, or ask an administrator to read its log."
}

func formatSentence(text string) string {
	text = commandHintPattern.ReplaceAllString(text, "")
	if first, size := utf8.DecodeRuneInString(text); strings.HasPrefix(text, "th") { // Other messages can begin with a path.
		text = string(unicode.ToUpper(first)) + text[size:]
	}
	return strings.TrimSuffix(text, ".") + "."
}

// finishAction shows result on the page that the form came from.
func (r *userRequest) finishAction(result outcome) error {
	r.outcome.Store(&result)
	http.Redirect(r.writer, r.request, parseReturnURL(r.request.PostForm.Get("return")), http.StatusSeeOther)
	return nil
}

// pager locates the shown rows in a list. FirstRow and LastRow start at 1.
type pager struct {
	FirstRow, LastRow, RowCount int
	PreviousURL, NextURL        string
}

// selectPage returns the rows of the page that the page parameter names, or of the nearest that exists.
func selectPage[T any](request *http.Request, rows []T) ([]T, pager) {
	number, _ := strconv.Atoi(request.Form.Get("page"))
	number = max(1, min(number, (len(rows)+rowsPerPage-1)/rowsPerPage))
	formatURL := func(number int) string {
		query := maps.Clone(request.Form)
		query.Set("page", strconv.Itoa(number))
		return "?" + query.Encode()
	}
	result := pager{FirstRow: (number-1)*rowsPerPage + 1, LastRow: min(len(rows), number*rowsPerPage), RowCount: len(rows)}
	if number > 1 {
		result.PreviousURL = formatURL(number - 1)
	}
	if result.LastRow < len(rows) {
		result.NextURL = formatURL(number + 1)
	}
	return rows[result.FirstRow-1 : result.LastRow], result
}

// link is one component of a path.
type link struct{ Name, Path string }

// listLinks returns the innermost share that has storedPath, and then each name beneath it.
func (p *Portal) listLinks(storedPath string) (links []link) {
	for _, share := range p.config.Shares {
		if api.IsWithin(storedPath, share.Path) && (links == nil || len(share.Path) > len(links[0].Path)) {
			links = []link{{share.Name, share.Path}}
		}
	}
	if links == nil {
		return nil
	}
	for _, name := range splitPath(storedPath)[len(splitPath(links[0].Path)):] {
		links = append(links, link{name, path.Join(links[len(links)-1].Path, name)})
	}
	return links
}

// formatPath returns storedPath as users know it: from its share on.
func (p *Portal) formatPath(storedPath string) string {
	var names []string
	for _, component := range p.listLinks(storedPath) {
		names = append(names, component.Name)
	}
	return display.Escape(strings.Join(names, "/"))
}

// getName returns the last component of formatPath.
func (p *Portal) getName(storedPath string) string { return path.Base(p.formatPath(storedPath)) }

func splitPath(storedPath string) []string {
	return strings.FieldsFunc(storedPath, func(character rune) bool { return character == '/' })
}

// getParent returns "" for a child of the root, and for the root.
func getParent(storedPath string) string {
	return storedPath[:max(0, strings.LastIndexByte(storedPath, '/'))]
}
