// Package bench runs the same checked workloads, over the same links and through
// SMB, against sitefs and against peers installed on the machine. Runs alternate
// between the systems, and every run starts from an empty deployment.
package bench

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/workload"
)

// Suite names a group of measurements.
type Suite string

// The suites.
const (
	// SuiteSaveToOpen is the profile's load, with every save a temporary file and a rename.
	SuiteSaveToOpen Suite = "save-to-open"
	// SuiteLostEdits counts the edits that survive collisions and stale editors.
	SuiteLostEdits Suite = "lost-edits"
	// SuiteRewrite inserts 1% into a warm 100 MiB file.
	SuiteRewrite Suite = "rewrite"
	// SuiteLargeSave saves 300 MiB by temporary name at 30 MiB/s, and opens it at a site that has read its last version.
	SuiteLargeSave Suite = "large-save"
	// SuiteUnopenedVersions counts the versions that a site receives of files that it no longer opens.
	SuiteUnopenedVersions Suite = "unopened-versions"
	// SuiteBytes counts the bytes that cross the links for edits and copies of content that the other end has.
	SuiteBytes Suite = "bytes"
	// SuiteContention is the load of SuiteSaveToOpen beside large reads and large saves at a 4-core gateway. Only sitefs runs it.
	SuiteContention Suite = "contention"
	// SuiteLocal measures operations within one site.
	SuiteLocal Suite = "local"
	// SuiteColdReferences opens 300 uncached files in six directories, in random order.
	SuiteColdReferences Suite = "cold-references"
	// SuiteColdTree copies an uncached tree of 2,000 files.
	SuiteColdTree Suite = "cold-tree"
	// SuiteColdKnown opens a document whose references are a tenth of a project and of a library, after another site has.
	SuiteColdKnown Suite = "cold-known"
	// SuiteColdUnknown opens such a document before any other site has.
	SuiteColdUnknown Suite = "cold-unknown"
	// SuiteColdModel reads 200 scattered ranges of a large uncached file.
	SuiteColdModel Suite = "cold-model"
	// SuiteColdBrowsing opens one file of an uncached project, and reads the headers of uncached files.
	SuiteColdBrowsing Suite = "cold-browsing"
)

// ListSuites returns every suite.
func ListSuites() []Suite {
	return []Suite{
		SuiteSaveToOpen, SuiteLostEdits, SuiteRewrite, SuiteLargeSave, SuiteUnopenedVersions, SuiteBytes, SuiteContention, SuiteLocal,
		SuiteColdReferences, SuiteColdTree, SuiteColdKnown, SuiteColdUnknown, SuiteColdModel, SuiteColdBrowsing,
	}
}

// Options configures Run.
type Options struct {
	// Directory must exist. Each deployment gets a subdirectory, which is removed afterwards.
	Directory string
	Profile   cluster.Profile
	// AdjustLink, if set, changes each link of a peer. A sitefs system has its own.
	AdjustLink func(*link.Config)
	// Systems are compared with the first of them.
	Systems    []System
	Suites     []Suite
	RoundCount int
	// LoadDuration is the length of SuiteSaveToOpen, LocalDuration that of each local operation.
	LoadDuration, LocalDuration time.Duration
	Local                       LocalOptions
	// BytesPattern, if not nil, selects the cases of SuiteBytes by name.
	BytesPattern *regexp.Regexp
	// BytesDirectory, if set, has files NAME.before and NAME.after. Each pair is a further case of SuiteBytes.
	BytesDirectory string
	// ProjectCount, if not 0, spreads the profile's files over this many directories.
	ProjectCount int
	// Seed and the round decide the layouts, sizes and orders of the cold suites.
	Seed uint64
	// ProjectBytes is the size of their project, and ColdTimeout ends a cold pass.
	ProjectBytes int64
	ColdTimeout  time.Duration
	Logger       *slog.Logger
}

// Measurement is one value of one run.
type Measurement struct {
	Suite  Suite   `json:"suite"`
	Metric string  `json:"metric"`
	System string  `json:"system"`
	Round  int     `json:"round"`
	Value  float64 `json:"value"`
	// IsLowerBound marks a time that reached the timeout.
	IsLowerBound bool `json:"is_lower_bound,omitempty"`
}

// Note is a failed check or an error in one run.
type Note struct {
	Suite  Suite  `json:"suite"`
	System string `json:"system"`
	Round  int    `json:"round"`
	Text   string `json:"text"`
	// IsFatal is set for any failure of sitefs, and for a peer's run that gave no result.
	IsFatal bool `json:"is_fatal"`
}

// Result holds every run.
type Result struct {
	// Profile is the profile's name and what the options changed in it.
	Profile      string        `json:"profile"`
	CPUCount     int           `json:"cpu_count"`
	Seed         uint64        `json:"seed"`
	Systems      []string      `json:"systems"`
	Measurements []Measurement `json:"measurements"`
	Notes        []Note        `json:"notes"`
	// LoadReports holds the full report of each SuiteSaveToOpen run, by system.
	LoadReports map[string][]*workload.Report `json:"load_reports"`
}

// trial is one suite on one deployment.
type trial struct {
	*Deployment
	options Options
	result  *Result
	system  System
	suite   Suite
	round   int
	// idleCoreShare is the CPU that the server uses without any client, as a share of one core.
	idleCoreShare float64
}

func (t *trial) addValue(metric string, value float64) { t.addBoundedValue(metric, value, false) }

func (t *trial) addBoundedValue(metric string, value float64, isLowerBound bool) {
	t.result.Measurements = append(t.result.Measurements, Measurement{t.suite, metric, t.system.Name, t.round, value, isLowerBound})
}

func (t *trial) addNote(err error, isFatal bool) {
	t.options.Logger.Warn("check failed", "system", t.system.Name, "suite", t.suite, "error", err)
	t.result.Notes = append(t.result.Notes, Note{t.suite, t.system.Name, t.round, err.Error(), isFatal || t.system.IsSitefs})
}

func (o Options) validate() error {
	if o.RoundCount < 1 || o.LoadDuration <= 0 || o.LocalDuration <= 0 || o.Profile.SiteCount < 2 {
		return fmt.Errorf("the options have %d rounds, durations %s and %s and %d sites, expected positive values and at least 2 sites", o.RoundCount, o.LoadDuration, o.LocalDuration, o.Profile.SiteCount)
	}
	if o.ProjectBytes < 16*mebibyte || o.ColdTimeout <= 0 {
		return fmt.Errorf("the project has %d bytes and the cold timeout is %s, expected at least 16 MiB and a positive value", o.ProjectBytes, o.ColdTimeout)
	}
	if slices.ContainsFunc(o.Local.ClientCounts, func(count int) bool { return count < 1 }) {
		return fmt.Errorf("client counts are %v, expected at least 1 each", o.Local.ClientCounts)
	}
	if config := o.computeFirstLinkConfig(); !config.HasPackets && config.LossRate != 0 {
		return fmt.Errorf("profile %q has no packets to lose, expected the profile wan", o.Profile.Name)
	}
	for _, suite := range o.Suites {
		if !slices.Contains(ListSuites(), suite) {
			return fmt.Errorf("suite is %q, expected one of %v", suite, ListSuites())
		}
	}
	for index, system := range o.Systems {
		if slices.ContainsFunc(o.Systems[:index], func(other System) bool { return other.Name == system.Name }) {
			return fmt.Errorf("system name %q is used twice", system.Name)
		}
		if len(o.selectSuites(system, true))+len(o.selectSuites(system, false)) == 0 {
			continue
		}
		if err := system.checkPrograms(); err != nil {
			return err
		}
	}
	return nil
}

func (o Options) computeFirstLinkConfig() link.Config {
	config := o.Profile.ComputeLinkConfig(0, o.Profile.SiteCount)
	if o.AdjustLink != nil {
		o.AdjustLink(&config)
	}
	return config
}

// describeProfile returns equal text for the results that can be merged.
func (o Options) describeProfile() string {
	text := fmt.Sprintf("%s, %d sites", o.Profile.Name, o.Profile.SiteCount)
	config := o.computeFirstLinkConfig()
	if config.HasPackets {
		text += fmt.Sprintf(", %.3g%% loss", 100*config.LossRate)
	}
	if config.HasPackets && config.HasBurstLoss {
		text += " in bursts"
	}
	return text
}

// selectSuites returns the requested local suite, or the requested suites between sites, that system can run.
func (o Options) selectSuites(system System, isLocal bool) []Suite {
	if (isLocal && !system.hasLocal) || (!isLocal && !system.hasSites) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(o.Suites), func(suite Suite) bool {
		return (suite == SuiteLocal) != isLocal || suite == SuiteContention && !system.IsSitefs
	})
}

// Run runs every suite on every system that supports it, RoundCount times.
func Run(ctx context.Context, options Options) (*Result, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	result := &Result{Profile: options.describeProfile(), CPUCount: runtime.NumCPU(), Seed: options.Seed, LoadReports: map[string][]*workload.Report{}}
	for _, system := range options.Systems {
		result.Systems = append(result.Systems, system.Name)
	}
	for round := 1; round <= options.RoundCount; round++ {
		for _, isLocal := range []bool{false, true} {
			for offset := range options.Systems {
				// The order rotates, so that no system always follows the same one.
				system := options.Systems[(offset+round-1)%len(options.Systems)]
				if suites := options.selectSuites(system, isLocal); len(suites) > 0 && ctx.Err() == nil {
					t := &trial{options: options, result: result, system: system, suite: suites[0], round: round}
					if err := t.runSuites(ctx, suites); err != nil {
						t.addNote(err, true)
					}
				}
			}
		}
	}
	return result, ctx.Err()
}

func (t *trial) runSuites(ctx context.Context, suites []Suite) (err error) {
	if t.Deployment, err = NewDeployment(filepath.Join(t.options.Directory, "deployment")); err != nil {
		return err
	}
	defer t.Stop()
	t.adjustLink = t.options.AdjustLink
	t.projectCount = t.options.buildLoadOptions().ProjectCount
	profile := t.options.Profile
	if t.suite == SuiteLocal {
		profile.SiteCount = 1
	}
	if err := t.system.start(ctx, t.Deployment, profile); err != nil {
		return err
	}
	runners := map[Suite]func(context.Context) error{
		SuiteSaveToOpen: t.measureSaveToOpen, SuiteLostEdits: t.countLostEdits, SuiteRewrite: t.measureRewrite,
		SuiteLargeSave: t.measureLargeSave, SuiteUnopenedVersions: t.measureUnopenedVersions, SuiteBytes: t.measureBytes,
		SuiteContention: t.measureContention, SuiteLocal: t.measureLocalOperations,
		SuiteColdReferences: t.measureColdReferences, SuiteColdTree: t.measureColdTree, SuiteColdModel: t.measureColdModel, SuiteColdBrowsing: t.measureColdBrowsing,
		SuiteColdKnown:   func(ctx context.Context) error { return t.measureColdProject(ctx, true) },
		SuiteColdUnknown: func(ctx context.Context) error { return t.measureColdProject(ctx, false) },
	}
	for _, t.suite = range suites {
		t.options.Logger.Info("running", "seed", t.options.Seed, "round", t.round, "system", t.system.Name, "suite", t.suite)
		if err := runners[t.suite](ctx); err != nil && ctx.Err() == nil {
			t.addNote(err, true)
		}
	}
	return nil
}
