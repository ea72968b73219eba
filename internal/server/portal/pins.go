package portal

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strconv"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/pin"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

// maxUserPinCount bounds the journal record that holds all pins.
const maxUserPinCount = 20

// pinRow is the progress of one of the user's pins, counted over the files that they may read.
type pinRow struct {
	pin.Reservation
	// IsReadable is false once the directory is gone or closed to the user. Its path may then be unknown to them.
	IsReadable                 bool
	FileCount, CachedFileCount int
	TotalBytes, CachedBytes    int64
	// IsFetching also covers the readable files beneath directories that the user may not list, which the counts omit.
	IsFetching bool
}

type pinsPage struct {
	Rows     []pinRow
	MaxBytes int64
	MaxDays  int
}

// getMaxPinDays returns 0 if users may not pin.
func (p *Portal) getMaxPinDays() int {
	if p.config.MaxPinBytes == 0 {
		return 0
	}
	return p.config.MaxPinDays
}

func (r *userRequest) listOwnReservations() []pin.Reservation {
	return slices.DeleteFunc(r.site.Pins.ListReservations(), func(reservation pin.Reservation) bool { return !r.isUser(reservation.User) })
}

func (r *userRequest) showPins() error {
	data, isFetching := pinsPage{MaxBytes: r.config.MaxPinBytes, MaxDays: r.getMaxPinDays()}, false
	for _, reservation := range r.listOwnReservations() {
		row := pinRow{Reservation: reservation}
		node, err := r.lookupPath(row.Path)
		row.IsReadable = node.Directory.GetId() == row.DirectoryID && r.mayListDirectory(row.Path) &&
			(!row.HasMoved || r.mayDiscoverPath(row.Path) || r.hasUsedPath(row.DirectoryID))
		if row.IsReadable {
			err = r.addProgress(&row, row.Path, row.DirectoryID, true)
		}
		if err != nil {
			return err
		}
		data.Rows, isFetching = append(data.Rows, row), isFetching || row.IsFetching
	}
	return r.renderPage("pins", page{Tab: "pins", Title: "Kept in this office", IsRefreshed: isFetching, Data: data})
}

func (r *userRequest) addProgress(row *pinRow, directoryPath string, directoryID uint64, isListable bool) (err error) {
	listErr := r.visitChildren(directoryPath, directoryID, "", func(childPath string, node replica.Node) bool {
		isReadable := r.mayReadNode(childPath, node)
		if node.Directory != nil {
			err = r.addProgress(row, childPath, node.Directory.Id, isListable && isReadable)
			return err == nil
		} else if !isReadable {
			return true
		}
		size, isCached := namespace.DataSize(node.Version), r.site.Cache.IsCached(node.Version.Content)
		if row.IsFetching = row.IsFetching || !isCached; !isListable {
			return true
		}
		if row.FileCount, row.TotalBytes = row.FileCount+1, row.TotalBytes+size; isCached {
			row.CachedFileCount, row.CachedBytes = row.CachedFileCount+1, row.CachedBytes+size
		}
		return true
	})
	return errors.Join(listErr, err)
}

func (r *userRequest) addPin() error {
	form := r.request.PostForm
	dayCount, err := strconv.Atoi(form.Get("days"))
	if err != nil || dayCount < 1 || dayCount > r.getMaxPinDays() {
		return api.Errorf(http.StatusBadRequest, "The number of days is %q, expected 1 to %d.", form.Get("days"), r.getMaxPinDays())
	}
	storedPath, err := r.parsePath(form.Get("path"))
	if err != nil {
		return err
	}
	node, _ := r.lookupPath(storedPath)
	if node.Directory == nil || !r.hasRights(storedPath, security.FileReadData) {
		return errNotFound
	}
	added := pin.Reservation{DirectoryID: node.Directory.Id, Path: storedPath, User: r.token.Name, ExpiryTime: time.Now().Add(time.Duration(dayCount) * 24 * time.Hour)}
	r.pinMu.Lock()
	defer r.pinMu.Unlock()
	if err := r.checkPinLimits(added); err != nil {
		return err
	}
	err = r.site.Pins.Reserve(r.ctx, added.DirectoryID, added.User, added.ExpiryTime)
	if errors.Is(err, fs.ErrExist) {
		return r.finishAction(outcome{Message: fmt.Sprintf("An administrator already keeps %s in this office.", r.formatPath(storedPath))})
	} else if err != nil {
		return err
	}
	r.config.Admin.Audit(r.ctx, api.AuditRecord{Action: "pin", Path: storedPath, Detail: "until " + display.FormatTime(added.ExpiryTime)})
	return r.finishAction(outcome{Message: fmt.Sprintf("%s stays in this office for %s.", r.formatPath(storedPath), display.FormatCount(dayCount, "day"))})
}

// checkPinLimits leaves half of the cache to the files in use and to administrators' pins.
func (r *userRequest) checkPinLimits(added pin.Reservation) error {
	own := slices.DeleteFunc(r.listOwnReservations(), func(other pin.Reservation) bool { return other.DirectoryID == added.DirectoryID })
	if len(own) >= maxUserPinCount {
		return api.Errorf(http.StatusConflict, "You already keep %d directories in this office, which is the limit. Release one first.", len(own))
	}
	if isWithinLimit, err := r.isWithinLimit(append(own, added), r.config.MaxPinBytes); err != nil {
		return err
	} else if !isWithinLimit {
		return api.Errorf(http.StatusConflict, "With %s, you would keep more than your limit of %s in this office. Choose a smaller directory, or release another.",
			r.formatPath(added.Path), display.FormatBytes(r.config.MaxPinBytes))
	}
	isWithinLimit, err := r.isWithinLimit(append(r.site.Pins.ListReservations(), added), r.site.Cache.Statistics().MaxCacheBytes/2)
	if err == nil && !isWithinLimit {
		err = api.Errorf(http.StatusConflict, "This office has no space left for %s beside the directories that your colleagues keep. Ask an administrator.", r.formatPath(added.Path))
	}
	return err
}

// isWithinLimit reports whether the files of reservations, each counted once, have at most maxBytes.
func (r *userRequest) isWithinLimit(reservations []pin.Reservation, maxBytes int64) (bool, error) {
	slices.SortFunc(reservations, func(a, b pin.Reservation) int { return len(a.Path) - len(b.Path) })
	for index, reservation := range reservations {
		if slices.ContainsFunc(reservations[:index], func(outer pin.Reservation) bool { return api.IsWithin(reservation.Path, outer.Path) }) {
			continue
		}
		sizeBytes, err := r.site.Pins.MeasureDirectory(r.ctx, reservation.DirectoryID, maxBytes)
		if maxBytes -= sizeBytes; maxBytes < 0 || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (r *userRequest) removePin() error {
	directoryID, _ := strconv.ParseUint(r.request.PostForm.Get("directory"), 10, 64) // No directory has the ID 0.
	isSelected := func(reservation pin.Reservation) bool {
		return reservation.DirectoryID == directoryID && r.isUser(reservation.User)
	}
	own := r.listOwnReservations()
	index := slices.IndexFunc(own, isSelected)
	if index < 0 {
		return errNotFound
	}
	if err := r.site.Pins.CancelReservations(r.ctx, isSelected); err != nil {
		return err
	}
	r.config.Admin.Audit(r.ctx, api.AuditRecord{Action: "unpin", Path: own[index].Path})
	return r.finishAction(outcome{Message: "Released. The files stay on the share."})
}
