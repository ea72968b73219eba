package pin

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// expiryInterval is how long a reservation can outlast its ExpiryTime.
const expiryInterval = time.Minute

// Reservation is one user's temporary pin of a directory. The pin ends with its last reservation.
type Reservation struct {
	DirectoryID uint64
	Path, User  string
	ExpiryTime  time.Time
	// HasMoved means that the directory was reserved under another path.
	HasMoved bool
}

// combinePins returns the pin that stands for earlier, which may be nil, and later, which has its key and may be modified.
// An administrator's pin outlasts every reservation.
func combinePins(earlier, later *record.Pin) *record.Pin {
	if earlier != nil && len(earlier.Reservations) == 0 {
		later.Reservations = nil
	} else if len(later.Reservations) > 0 {
		for _, reservation := range earlier.GetReservations() {
			if !slices.ContainsFunc(later.Reservations, func(other *record.PinReservation) bool { return strings.EqualFold(other.User, reservation.User) }) {
				later.Reservations = append(later.Reservations, reservation)
			}
		}
	}
	return later
}

func hashPath(view *replica.View, pin *record.Pin) uint64 {
	return xxhash.Sum64String(namespace.FoldName(getPath(view, pin)))
}

// ListReservations returns the reservations of all users.
func (p *Set) ListReservations() (reservations []Reservation) {
	_ = p.config.Replica.Read(func(view *replica.View) error {
		for _, pin := range sortPins(p.getPins()) {
			for _, reservation := range pin.Reservations {
				reservations = append(reservations, Reservation{
					DirectoryID: pin.DirectoryId, Path: getPath(view, pin), User: reservation.User,
					ExpiryTime: time.Unix(0, reservation.ExpiryTime), HasMoved: reservation.PathHash != hashPath(view, pin),
				})
			}
		}
		return nil
	})
	return reservations
}

// MeasureDirectory returns the size of the files beneath a directory, or some size above maxBytes.
func (p *Set) MeasureDirectory(ctx context.Context, directoryID uint64, maxBytes int64) (totalBytes int64, err error) {
	ctx, cancel := p.config.Runtime.WithCancel(ctx)
	defer cancel()
	err = p.walkPin(ctx, &record.Pin{DirectoryId: directoryID}, func(_ namespace.Key, content *record.Content) {
		if totalBytes += content.GetSize(); totalBytes > maxBytes {
			cancel()
		}
	})
	if totalBytes > maxBytes {
		return totalBytes, nil
	}
	return totalBytes, err
}

// Reserve durably pins a directory for user until expiryTime, in place of that user's earlier reservation of it.
// The error matches fs.ErrExist if an administrator has pinned that directory.
func (p *Set) Reserve(ctx context.Context, directoryID uint64, user string, expiryTime time.Time) error {
	return p.changePins(ctx, func(transaction *replica.Transaction, pins []*record.Pin) ([]*record.Pin, error) {
		pin := &record.Pin{DirectoryId: directoryID}
		pin.Reservations = []*record.PinReservation{{User: user, ExpiryTime: expiryTime.UnixNano(), PathHash: hashPath(transaction.View, pin)}}
		if pin = combinePins(p.pins[getKey(pin)], pin); len(pin.Reservations) == 0 {
			return nil, fmt.Errorf("reserve directory %016x: %w", directoryID, fs.ErrExist)
		}
		p.writeChangeTime(transaction, getKey(pin), pin)
		return append(pins, pin), nil
	})
}

// CancelReservations durably removes the reservations that isCancelled accepts. Their Path and HasMoved are not set.
func (p *Set) CancelReservations(ctx context.Context, isCancelled func(Reservation) bool) error {
	return p.changePins(ctx, func(transaction *replica.Transaction, pins []*record.Pin) (remaining []*record.Pin, _ error) {
		for _, pin := range pins {
			changed := proto.CloneOf(pin)
			changed.Reservations = slices.DeleteFunc(changed.Reservations, func(reservation *record.PinReservation) bool {
				return isCancelled(Reservation{DirectoryID: pin.DirectoryId, User: reservation.User, ExpiryTime: time.Unix(0, reservation.ExpiryTime)})
			})
			switch len(changed.Reservations) {
			case len(pin.Reservations):
				remaining = append(remaining, pin)
			case 0:
				p.writeChangeTime(transaction, getKey(pin), nil)
			default:
				p.writeChangeTime(transaction, getKey(pin), changed)
				remaining = append(remaining, changed)
			}
		}
		return remaining, nil
	})
}

// RunExpiry cancels the reservations that have expired, until ctx ends.
func (p *Set) RunExpiry(ctx context.Context) error {
	isExpired := func(reservation Reservation) bool { return !reservation.ExpiryTime.After(p.config.Runtime.Now()) }
	for platform.Sleep(ctx, p.config.Runtime, expiryInterval) == nil {
		if slices.ContainsFunc(p.ListReservations(), isExpired) {
			if err := p.CancelReservations(ctx, isExpired); err != nil && ctx.Err() == nil {
				p.config.Logger.Warn("cannot remove expired pins", "error", err)
			}
		}
	}
	return nil
}
