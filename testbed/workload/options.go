package workload

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"sitefs/testbed/cluster"
)

// VisibilityTimeout is the time within which a change must appear at every connected site.
const VisibilityTimeout = 30 * time.Second

// Options describes a load.
type Options struct {
	Duration       time.Duration
	SavesPerSecond float64
	ReadsPerSave   float64
	// SessionsPerSite is the mean, if the sites have user counts.
	SessionsPerSite int
	MeanFileBytes   int64
	HasSizeTail     bool
	// HasEdits makes each save of an existing file an EditedContent.DrawEdit of its last version, instead of new content.
	HasEdits bool
	// ClientBytesPerSecond, unless 0, limits each save and each probe's read, as a LAN does, and counts in the floor.
	ClientBytesPerSecond int64
	// Styles are assigned to files uniformly at random.
	Styles []SaveStyle
	// Each project is a directory that SitesPerProject sites work in.
	ProjectCount, FilesPerProject, SitesPerProject int
	// MaxSitesPerProject, if larger than SitesPerProject, gives each project a number of sites between the two.
	MaxSitesPerProject int
	// UserCounts, if set, weight each site's sessions, projects and operations.
	UserCounts []int
	// RootDirectory, if set, is the top-level directory of the projects. Default: a new one.
	RootDirectory string
	// NewFileFraction of the saves create a file, which is cold at every other site.
	NewFileFraction float64
	// PollImmediately polls from the acknowledgement on, instead of from the
	// moment at which a signal could first reach the reading site.
	PollImmediately bool
	// MinPollInterval lowers the polling load at high save rates. It adds up to that much to each probe.
	MinPollInterval time.Duration
	// MaxReadingBytes, unless 0, makes a read draw another file while one site's reads of the drawn one
	// total that much. It is off so that the arrivals stay as drawn. Turn it on with full sizes, where
	// the most popular file can be asked for at 4 GB/s in one office (journal/full-sizes.md).
	MaxReadingBytes int64
	// BacklogBytes are saved at the farthest site just before the measurement, and upload during it.
	BacklogBytes int64
	// Bulk, if set, runs at the farthest site during the measurement.
	Bulk BulkKind
	// OnSeeded, if set, is called after the unmeasured set-up.
	OnSeeded func()
	// ProbeLogger receives one record for each probe.
	Logger, ProbeLogger *slog.Logger
}

// NewOptions returns the load of profile for siteCount sites, with one-machine file sizes.
func NewOptions(profile cluster.Profile, siteCount int) Options {
	options := Options{
		Duration: time.Minute, SavesPerSecond: profile.SavesPerSecondPerSite * float64(siteCount),
		ReadsPerSave: profile.ReadsPerSave, SessionsPerSite: profile.SessionsPerSite,
		MeanFileBytes: profile.MeanFileBytes, HasSizeTail: profile.HasSizeTail, Styles: ListSaveStyles(),
		ProjectCount: 4 * siteCount, FilesPerProject: 20, SitesPerProject: 3, NewFileFraction: 0.2,
		Logger: slog.New(slog.DiscardHandler), ProbeLogger: slog.New(slog.DiscardHandler),
	}
	if len(profile.UserCounts) > 0 {
		options.SitesPerProject, options.MaxSitesPerProject = 2, 5
	}
	return options
}

// getSessionCount returns the number of sessions of one site.
func (o Options) getSessionCount(siteIndex int) int {
	if len(o.UserCounts) == 0 {
		return o.SessionsPerSite
	}
	total := 0
	for _, count := range o.UserCounts {
		total += count
	}
	return max(1, o.SessionsPerSite*len(o.UserCounts)*o.UserCounts[siteIndex]/total)
}

// drawSite returns one of siteIndexes, with a probability that is proportional to its sessions.
func (o Options) drawSite(siteIndexes []int) int {
	drawn, total := 0, 0
	for _, siteIndex := range siteIndexes {
		weight := 1
		if len(o.UserCounts) > 0 {
			weight = o.UserCounts[siteIndex]
		}
		if total += weight; rand.IntN(total) < weight {
			drawn = siteIndex
		}
	}
	return drawn
}

// Range is an option's value and its limits.
type Range struct {
	Name                    string
	Value, Minimum, Maximum float64
}

// CheckRanges returns an error for the first value that is outside its limits.
func CheckRanges(ranges []Range) error {
	for _, field := range ranges {
		if isInRange := field.Value >= field.Minimum && field.Value <= field.Maximum; !isInRange {
			return fmt.Errorf("%s is %v, expected %v to %v", field.Name, field.Value, field.Minimum, field.Maximum)
		}
	}
	return nil
}

// Validate checks the ranges of all fields.
func (o Options) Validate() error {
	if err := CheckRanges([]Range{
		{"duration in seconds", o.Duration.Seconds(), 0.001, 7 * 24 * 3600},
		{"saves per second", o.SavesPerSecond, 0.001, 100_000},
		{"reads per save", o.ReadsPerSave, 0, 1000},
		{"sessions per site", float64(o.SessionsPerSite), 1, 10_000},
		{"mean file size in bytes", float64(o.MeanFileBytes), 2 * MinFileBytes, 1 << 30},
		{"style count", float64(len(o.Styles)), 1, 100},
		{"project count", float64(o.ProjectCount), 1, 100_000},
		{"files per project", float64(o.FilesPerProject), 1, 100_000},
		{"sites per project", float64(o.SitesPerProject), 1, 1000},
		{"backlog size in bytes", float64(o.BacklogBytes), 0, 1 << 40},
		{"maximum size of one file's reads in bytes", float64(o.MaxReadingBytes), 0, 1 << 60},
		{"client rate in bytes per second", float64(o.ClientBytesPerSecond), 0, 1 << 40},
		{"new file fraction", o.NewFileFraction, 0, 1},
	}); err != nil {
		return err
	}
	if o.Bulk != "" && !slices.Contains(bulkKinds, o.Bulk) {
		return fmt.Errorf("bulk traffic is %q, expected one of %v", o.Bulk, bulkKinds)
	}
	for _, style := range o.Styles {
		if style.Extension() == "" {
			return fmt.Errorf("save style is %q, expected one of %v", style, ListSaveStyles())
		}
	}
	return nil
}
