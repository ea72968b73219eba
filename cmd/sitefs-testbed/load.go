package main

import (
	"cmp"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

// loadFlags are the flags that load and check share. A flag that is not set takes the profile's value.
type loadFlags struct {
	clusterPath, profile string
	useFullSizes         bool
	styles, siteNames    []string
	values               workload.Options
}

func (f *loadFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.clusterPath, "cluster", "", "cluster.json, written by up or by hand")
	flags.StringVar(&f.profile, "profile", "", "load profile (default: the cluster's, or trio)")
	flags.StringSliceVar(&f.siteNames, "only-sites", nil, "names of the sites that take part, as equal offices (default: all but a job site)")
	flags.DurationVar(&f.values.Duration, "duration", time.Minute, "time for which new operations arrive")
	flags.Float64Var(&f.values.SavesPerSecond, "rate", 0, "saves per second over all sites (default: the profile's)")
	flags.Float64Var(&f.values.ReadsPerSave, "reads-per-save", 0, "reads and listings per save (default: the profile's)")
	flags.IntVar(&f.values.SessionsPerSite, "sessions", 0, "SMB sessions per site (default: the profile's)")
	flags.Int64Var(&f.values.MeanFileBytes, "mean-size", 0, "mean file size in bytes (default: the profile's size for one machine)")
	flags.BoolVar(&f.useFullSizes, "full-sizes", false, "use the profile's file sizes for separate machines")
	flags.BoolVar(&f.values.HasEdits, "edits", false, "change 0.5 to 40% of a file with each save, instead of saving new content")
	flags.IntVar(&f.values.ProjectCount, "projects", 0, "project directories (default: 4 per site)")
	flags.IntVar(&f.values.FilesPerProject, "files-per-project", 20, "files seeded in each project")
	flags.IntVar(&f.values.SitesPerProject, "sites-per-project", 0, "sites that work in each project (default: 3, or 2 to 5 for enterprise)")
	flags.Float64Var(&f.values.NewFileFraction, "new-files", 0.2, "fraction of saves that create a file")
	flags.DurationVar(&f.values.MinPollInterval, "min-poll-interval", time.Millisecond, "shortest pause between a probe's polls")
	flags.StringSliceVar(&f.styles, "styles", nil, "save styles: rename, backup, swap, delete, directory, in-place (default: all)")
}

// resolve reads the cluster description and applies the flags to its profile's load.
func (f *loadFlags) resolve(command *cobra.Command) (cluster.Description, workload.Options, error) {
	description, err := cluster.ReadDescription(f.clusterPath)
	if err == nil {
		description, err = description.SelectSites(f.siteNames)
	}
	if err != nil {
		return description, workload.Options{}, err
	}
	profile, err := cluster.LookupProfile(cmp.Or(f.profile, description.Profile, "trio"))
	if err != nil {
		return description, workload.Options{}, err
	}
	if f.useFullSizes {
		profile.MeanFileBytes = profile.FullMeanFileBytes
	}
	options := workload.NewOptions(profile, len(description.Sites))
	options.Logger = newLogger(command)
	if !slices.ContainsFunc(description.Sites, func(site cluster.Site) bool { return site.UserCount < 1 }) {
		for _, site := range description.Sites {
			options.UserCounts = append(options.UserCounts, site.UserCount)
		}
	}
	flags := command.Flags()
	overrideIfSet(flags, "duration", &options.Duration, f.values.Duration)
	overrideIfSet(flags, "rate", &options.SavesPerSecond, f.values.SavesPerSecond)
	overrideIfSet(flags, "reads-per-save", &options.ReadsPerSave, f.values.ReadsPerSave)
	overrideIfSet(flags, "sessions", &options.SessionsPerSite, f.values.SessionsPerSite)
	overrideIfSet(flags, "mean-size", &options.MeanFileBytes, f.values.MeanFileBytes)
	overrideIfSet(flags, "projects", &options.ProjectCount, f.values.ProjectCount)
	overrideIfSet(flags, "files-per-project", &options.FilesPerProject, f.values.FilesPerProject)
	overrideIfSet(flags, "sites-per-project", &options.SitesPerProject, f.values.SitesPerProject)
	overrideIfSet(flags, "sites-per-project", &options.MaxSitesPerProject, f.values.SitesPerProject)
	overrideIfSet(flags, "new-files", &options.NewFileFraction, f.values.NewFileFraction)
	options.MinPollInterval, options.HasEdits = f.values.MinPollInterval, f.values.HasEdits
	var styles []workload.SaveStyle
	for _, style := range f.styles {
		styles = append(styles, workload.SaveStyle(style))
	}
	overrideIfSet(flags, "styles", &options.Styles, styles)
	return description, options, nil
}

func overrideIfSet[T any](flags *pflag.FlagSet, name string, destination *T, value T) {
	if flags.Changed(name) {
		*destination = value
	}
}

func newLoadCommand() *cobra.Command {
	var flags loadFlags
	var asJSON bool
	var probeLogPath string
	var bulkKind string
	var backlogMebibytes, readingMebibytes, clientMebibytes uint32
	command := &cobra.Command{
		Use:   "load --cluster FILE",
		Short: "Drive a checked load over SMB and print its percentiles",
		Long: `Saves and reads new data in a new top-level directory of the share, at the profile's rate.
Exits with status 1 if a byte is wrong, a change takes over 30 s to appear, an operation fails
or a conflict copy appears, and with --edits if a node logs corrupt data.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			description, options, err := flags.resolve(command)
			if err != nil {
				return err
			}
			options.BacklogBytes, options.MaxReadingBytes = int64(backlogMebibytes)<<20, int64(readingMebibytes)<<20
			if options.HasEdits {
				options.ClientBytesPerSecond = workload.GigabitBytesPerSecond
			}
			overrideIfSet(command.Flags(), "client-rate", &options.ClientBytesPerSecond, int64(clientMebibytes)<<20)
			if probeLogPath != "" {
				probeLog, err := os.Create(probeLogPath)
				if err != nil {
					return err
				}
				defer probeLog.Close()
				options.ProbeLogger = slog.New(slog.NewJSONHandler(probeLog, nil))
			}
			options.Bulk = workload.BulkKind(bulkKind)
			report, err := workload.Run(command.Context(), description, options)
			if err != nil {
				return err
			}
			return printVerdict(command.OutOrStdout(), report, asJSON)
		},
	}
	flags.register(command.Flags())
	command.Flags().Uint32Var(&backlogMebibytes, "backlog", 0, "MiB to save at the farthest site first, which it uploads during the load")
	command.Flags().StringVar(&bulkKind, "bulk", "", "traffic at the farthest site during the load: large-copy, tree-copy or cold-reads")
	command.Flags().Uint32Var(&readingMebibytes, "max-reading", 0, "MiB of concurrent reads of one file at one site from which a read draws another file (default: no limit)")
	command.Flags().Uint32Var(&clientMebibytes, "client-rate", 0, "MiB/s of each save and each probe's read, or 0 for no limit (default: 110 with --edits, else 0)")
	command.Flags().StringVar(&probeLogPath, "probe-log", "", "file that receives a line of JSON for each probe")
	command.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	_ = command.MarkFlagRequired("cluster")
	return command
}

// verdict is the result of a command that checks promises.
type verdict interface {
	WriteText(io.Writer)
	Err() error
}

// printVerdict prints result and returns its error.
func printVerdict(output io.Writer, result verdict, asJSON bool) error {
	if !asJSON {
		result.WriteText(output)
		return result.Err()
	}
	return cmp.Or(writeJSON(output, result), result.Err())
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
