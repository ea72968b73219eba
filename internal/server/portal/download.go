package portal

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// downloadBlockBytes makes an uncached download cost few round trips.
const downloadBlockBytes = 8 << 20

// content is one version that the user may read. Reading it does not count as loading the file on the user's computer.
type content struct {
	path    string
	version *record.Version
	// label tells a download from the current file. It may be empty.
	label   string
	release func()
}

// openCurrent returns the file that has storedPath now.
func (r *userRequest) openCurrent(storedPath string) (*content, error) {
	var opened *content
	err := r.site.Replica.Read(func(view *replica.View) error {
		_, node, err := view.LookupPath(storedPath)
		if err == nil && node.Directory == nil && node.IsLive() {
			opened = &content{path: storedPath, version: node.Version, release: r.site.Volume.HoldContent(node.Version.Content)}
		}
		return err
	})
	if opened == nil {
		return nil, cmp.Or(err, errNotFound)
	}
	if !r.mayReadNode(storedPath, replica.Node{Version: opened.version}) || !r.hasRights(storedPath, security.FileReadData) {
		opened.release()
		return nil, errNotFound
	}
	return opened, nil
}

// openPast applies the rule for previous versions to version, which the file in directoryID has had since since.
func (r *userRequest) openPast(storedPath string, directoryID uint64, version *record.Version, since time.Time) (*content, error) {
	handle, err := r.site.History.OpenVersion(r.ctx, r.site.Volume, storedPath, directoryID, version, since)
	if err != nil {
		return nil, err
	}
	release := func() { _ = handle.Close(context.Background()) } // A read-only handle has nothing to save.
	if r.access.ComputeHistoryAccess(r.token, storedPath, handle)&security.FileReadData == 0 {
		release()
		return nil, errNotFound
	}
	label := namespace.GetAuthor(version).User + " " + since.Local().Format("2006-01-02 15h04m05s")
	return &content{path: storedPath, version: version, label: label, release: release}, nil
}

// openListed returns the save of storedPath at the index that findIndex returns for its versions, newest first.
func (r *userRequest) openListed(storedPath string, findIndex func([]admin.VersionRecord) int) (*content, error) {
	versions, err := r.listVersionRecords(storedPath)
	if err != nil {
		return nil, err
	}
	versions = slices.DeleteFunc(versions, func(version admin.VersionRecord) bool { return version.IsDeleted })
	index := findIndex(versions)
	if index < 0 {
		return nil, errNotFound
	}
	found := versions[index].Record
	return r.openPast(storedPath, found.DirectoryID, found.Version, found.Time)
}

// openVersion returns the save with id, or the current file if id is empty.
func (r *userRequest) openVersion(storedPath, id string) (*content, error) {
	current, err := r.openCurrent(storedPath)
	if id == "" || err == nil && api.FormatID(current.version.SaveId) == id {
		return current, err
	} else if err == nil {
		current.release()
	}
	return r.openListed(storedPath, func(versions []admin.VersionRecord) int {
		return slices.IndexFunc(versions, func(version admin.VersionRecord) bool { return version.ID == id })
	})
}

// openReportContent returns the cut-off save or the version that a report holds.
func (r *userRequest) openReportContent(row reportRow) (*content, error) {
	if !row.IsRecoverable {
		return nil, errNotFound
	}
	version := row.Report.Version
	if row.Kind == api.KindCutOffSave {
		draft, release, err := r.site.Volume.HoldCutOffSave(row.Report.Id)
		if err != nil {
			return nil, errors.Join(errNotFound, err)
		}
		defer release()
		version = draft.Version
	}
	return r.openPast(row.Path, row.Report.DirectoryId, version, time.Unix(0, version.SaveTime))
}

// openNoticeSide returns the version that a notice names or, unless isReplaced is set, the save that replaced it.
func (r *userRequest) openNoticeSide(row reportRow, isReplaced bool) (*content, error) {
	saveID := row.Report.FindReplacedSaveID()
	findIndex := func(versions []admin.VersionRecord) int {
		index := slices.IndexFunc(versions, func(version admin.VersionRecord) bool { return version.Record.SaveId == saveID })
		if index < 0 && row.Report.ReplacedSaveId == 0 { // Release df049876 gave only a user and a second.
			index = slices.IndexFunc(versions, func(version admin.VersionRecord) bool {
				isMarked := version.IsPossiblyOverwritten || row.Report.IsAuxiliary()
				return isMarked && version.User == row.Replaced.User && time.Unix(0, version.Record.SaveTime).Unix() == row.Replaced.Time.Unix()
			})
		}
		if isReplaced || index < 0 {
			return index
		}
		return index - 1
	}
	opened, err := r.openListed(row.Path, findIndex)
	if errors.Is(err, errNotFound) && row.Path != row.ReportedPath {
		return r.openListed(row.ReportedPath, findIndex)
	}
	return opened, err
}

func (r *userRequest) openRequestedContent() (*content, error) {
	form := r.request.Form
	if !form.Has("report") {
		storedPath, err := r.parsePath(form.Get("path"))
		if err != nil {
			return nil, err
		}
		return r.openVersion(storedPath, form.Get("version"))
	}
	row, err := r.findReport(form.Get("report"))
	if err != nil {
		return nil, err
	} else if form.Has("side") {
		return r.openNoticeSide(row, form.Get("side") == "replaced")
	}
	return r.openReportContent(row)
}

func (r *userRequest) sendDownload() error {
	source, err := r.openRequestedContent()
	if err != nil {
		return err
	}
	defer source.release()
	size := namespace.DataSize(source.version)
	buffer := make([]byte, min(size, downloadBlockBytes))
	block, err := r.readBlock(source, buffer, 0) // A page can still report this error.
	if errors.Is(err, vfs.ErrUnavailable) {
		return api.Errorf(http.StatusServiceUnavailable, "That version is not in this office, and the store is unreachable.")
	} else if err != nil {
		return err
	}
	r.config.Admin.Audit(r.ctx, api.AuditRecord{Action: "download", Path: source.path, Detail: "version " + api.FormatID(source.version.SaveId)})
	header := r.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Disposition", formatDisposition(path.Base(source.path), source.label))
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	header.Set("Content-Length", strconv.FormatInt(size, 10))
	for offset := int64(0); offset < size && r.request.Method != http.MethodHead; offset += int64(len(block)) {
		if offset > 0 {
			block, err = r.readBlock(source, buffer, offset)
		}
		if err != nil || r.writeBlock(block) != nil {
			panic(http.ErrAbortHandler) // The browser then reports the download as failed.
		}
	}
	return nil
}

func (r *userRequest) readBlock(source *content, buffer []byte, offset int64) ([]byte, error) {
	byteCount, err := r.site.Volume.ReadNode(r.ctx, replica.Node{Version: source.version}, "", buffer, offset)
	if err == nil && byteCount == 0 && len(buffer) > 0 {
		err = io.ErrUnexpectedEOF
	}
	return buffer[:byteCount], err
}

// writeBlock stops once the user is blocked.
func (r *userRequest) writeBlock(block []byte) error {
	const partBytes = 256 << 10
	for part := range slices.Chunk(block, partBytes) {
		if r.config.IsBlocked(r.token) {
			return errNotFound
		}
		_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // A write fails too if this does.
		if _, err := r.writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// formatDisposition names an attachment. It replaces the characters that could disguise its type.
func formatDisposition(name, label string) string {
	if label != "" {
		name = namespace.InsertSuffix(name, " ("+label+")")
	}
	return mime.FormatMediaType("attachment", map[string]string{"filename": strings.Map(func(character rune) rune {
		if namespace.IsIllegalCharacter(character) || unicode.In(character, unicode.Cc, unicode.Bidi_Control) {
			return '_'
		}
		return character
	}, name)})
}
