// Package largesave measures large saves between two sites, one version at a time, and reports each beside its floor.
package largesave

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"sitefs/testbed/link"
	"sitefs/testbed/workload"
)

const mebibyte = 1 << 20

// Options describes one case. The first site saves and the last one reads.
type Options struct {
	SizeMebibytes float64
	// EditPercent of the file changes, in RangeCount ranges. With 0, each version is new content.
	EditPercent float64
	RangeCount  int
	Style       workload.SaveStyle
	// WriteMebibytesPerSecond and ReadMebibytesPerSecond limit the clients, unless 0.
	WriteMebibytesPerSecond, ReadMebibytesPerSecond float64
	// IsHeaderLast writes the first 4 KiB after all the rest.
	IsHeaderLast bool
	// IsCold gives each version a new name, which the reader has never used.
	IsCold bool
	// SiblingCount other files of over 1 MiB are in each directory.
	SiblingCount int
	// FileCount files are saved at once by one device, each in a directory of its own.
	FileCount int
	// OpenDelay, unless 0, makes the reader open the file that long after the acknowledgement, instead of polling for its size.
	OpenDelay time.Duration
	// HasListings adds another device that lists the first file's directory at the reader's site.
	HasListings bool
	// HasSmallSaves adds saves of 64 KiB by the writer's device in another directory.
	HasSmallSaves bool
	VersionCount  int
}

// Validate checks the ranges of all fields.
func (o Options) Validate() error {
	if o.Style.Extension() == "" {
		return fmt.Errorf("save style is %q, expected one of %v", o.Style, workload.ListSaveStyles())
	}
	if o.IsCold && o.EditPercent > 0 {
		return fmt.Errorf("a cold file is an edit of %v%%, expected new content", o.EditPercent)
	}
	return workload.CheckRanges([]workload.Range{
		{Name: "size in MiB", Value: o.SizeMebibytes, Minimum: 0.01, Maximum: 1 << 20},
		{Name: "edited percentage", Value: o.EditPercent, Maximum: 40},
		{Name: "range count", Value: float64(o.RangeCount), Minimum: 1, Maximum: 100_000},
		{Name: "write rate in MiB/s", Value: o.WriteMebibytesPerSecond, Maximum: 1 << 20},
		{Name: "read rate in MiB/s", Value: o.ReadMebibytesPerSecond, Maximum: 1 << 20},
		{Name: "sibling count", Value: float64(o.SiblingCount), Maximum: 100_000},
		{Name: "file count", Value: float64(o.FileCount), Minimum: 1, Maximum: 1000},
		{Name: "delay of the open in seconds", Value: o.OpenDelay.Seconds(), Maximum: 3600},
		{Name: "version count", Value: float64(o.VersionCount), Minimum: 1, Maximum: 10_000},
	})
}

// Link is the delay and the rates of one site.
type Link struct {
	roundTripMilliseconds, downMegabits, upMegabits float64
}

// ParseLink parses ROUND_TRIP_MS:DOWN_MBIT:UP_MBIT.
func ParseLink(text string) (parsed Link, err error) {
	fields, values := strings.Split(text, ":"), []*float64{&parsed.roundTripMilliseconds, &parsed.downMegabits, &parsed.upMegabits}
	for index, value := range values {
		if len(fields) == len(values) {
			*value, err = strconv.ParseFloat(fields[index], 64)
		}
		if isInRange := *value > 0 && *value <= 100_000; err != nil || !isInRange {
			return Link{}, fmt.Errorf("link is %q, expected ROUND_TRIP_MS:DOWN_MBIT:UP_MBIT, each above 0 and at most 100000", text)
		}
	}
	return parsed, nil
}

// AdjustConfig gives config the link's delay and rates, with the jitter of the wan profile.
func (l Link) AdjustConfig(config *link.Config) {
	config.RoundTrip = time.Duration(l.roundTripMilliseconds * float64(time.Millisecond))
	config.BitsPerSecond, config.UplinkBitsPerSecond, config.Jitter = int64(l.downMegabits*1e6), int64(l.upMegabits*1e6), config.RoundTrip/50
}
