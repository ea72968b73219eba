package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"sitefs/testbed/cluster"
	"sitefs/testbed/largesave"
	"sitefs/testbed/link"
	"sitefs/testbed/workload"
)

// linkMeasurementTime lets the gateways' sessions measure their links before the first save.
const linkMeasurementTime = 4 * time.Second

type largeSaveFlags struct {
	cluster                cluster.Options
	options                largesave.Options
	writerLink, readerLink string
	sizes                  []float64
	asJSON                 bool
}

func newLargeSaveCommand() *cobra.Command {
	var f largeSaveFlags
	command := &cobra.Command{
		Use:   "large-save",
		Short: "Measure single large saves between two sites, beside their floors",
		Long: `Starts two sites on packet links, which need root. One saves a file, and the other, which has read the previous
version, reads and checks it. Prints the time to the first byte and to the last, and the bytes on the links.`,
		Example: `  sitefs-testbed large-save --size 20,100,1024 --edit 1
  sitefs-testbed large-save --size 96 --write-rate 4 --reader-link 20:20:20 --open-after 1s --listings`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.measureSaves(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.writerLink, "writer-link", "250:500:500", "link of the site that saves: ROUND_TRIP_MS:DOWN_MBIT:UP_MBIT")
	flags.StringVar(&f.readerLink, "reader-link", "20:500:500", "link of the site that reads")
	flags.Float64SliceVar(&f.sizes, "size", []float64{64}, "file sizes in MiB, which are measured in turn")
	flags.Float64Var(&f.options.EditPercent, "edit", 0, "percentage of the file that each version changes (default: new content)")
	flags.IntVar(&f.options.RangeCount, "ranges", 20, "overwritten or inserted ranges of an edit")
	flags.StringVar((*string)(&f.options.Style), "style", string(workload.StyleRename), fmt.Sprintf("save style: one of %v", workload.ListSaveStyles()))
	flags.Float64Var(&f.options.WriteMebibytesPerSecond, "write-rate", workload.GigabitBytesPerSecond>>20, "MiB/s at which each file is written, or 0 for no limit")
	flags.Float64Var(&f.options.ReadMebibytesPerSecond, "read-rate", workload.GigabitBytesPerSecond>>20, "MiB/s at which each file is read, or 0 for no limit")
	flags.BoolVar(&f.options.IsHeaderLast, "header-last", false, "write the first 4 KiB last")
	flags.BoolVar(&f.options.IsCold, "cold", false, "save new names, which the reader has never used")
	flags.IntVar(&f.options.SiblingCount, "siblings", 0, "other files of 1.1 MiB in the directory")
	flags.IntVar(&f.options.FileCount, "files", 1, "files that one device saves at once")
	flags.DurationVar(&f.options.OpenDelay, "open-after", 0, "open the file this long after the acknowledgement, and time the first byte from then (default: poll for its size)")
	flags.BoolVar(&f.options.HasListings, "listings", false, "list the directory meanwhile, from another device at the reader's site")
	flags.BoolVar(&f.options.HasSmallSaves, "small-saves", false, "save 64 KiB twice a second meanwhile, from the same device in another directory")
	flags.IntVar(&f.options.VersionCount, "versions", 3, "measured versions of each size")
	flags.StringVar(&f.cluster.Directory, "dir", "", "directory that keeps the nodes' data and logs (default: a temporary one)")
	flags.IntVar(&f.cluster.RelayCount, "relays", 0, "relays beside the sequencers")
	flags.BoolVar(&f.asJSON, "json", false, "print a line of JSON for each version")
	addLinkFlags(flags, &f.cluster)
	addProductFlags(flags, &f.cluster)
	return command
}

func (f *largeSaveFlags) measureSaves(command *cobra.Command) (err error) {
	var cases []largesave.Options
	for _, f.options.SizeMebibytes = range f.sizes {
		if err := f.options.Validate(); err != nil {
			return err
		}
		cases = append(cases, f.options)
	}
	if f.cluster.Directory == "" {
		if f.cluster.Directory, err = os.MkdirTemp("", "large-save"); err != nil {
			return err
		}
		defer os.RemoveAll(f.cluster.Directory)
	}
	running, err := f.launchCluster(command)
	if err != nil {
		return err
	}
	defer running.Stop()
	workload.Sleep(command.Context(), linkMeasurementTime)
	for _, options := range cases {
		if err := largesave.Run(command.Context(), running.Description(), options, func(result largesave.Result) {
			if f.asJSON {
				_ = json.NewEncoder(command.OutOrStdout()).Encode(result)
			} else {
				result.WriteText(command.OutOrStdout())
			}
		}); err != nil {
			return err
		}
	}
	return running.CheckForCrashes()
}

func (f *largeSaveFlags) launchCluster(command *cobra.Command) (*cluster.Cluster, error) {
	var links []largesave.Link
	for _, text := range []string{f.writerLink, f.readerLink} {
		parsed, err := largesave.ParseLink(text)
		if err != nil {
			return nil, err
		}
		links = append(links, parsed)
	}
	options := f.cluster
	options.Profile, options.SiteCount, options.StoreNodeCount, options.Logger = "wan", len(links), 1, newLogger(command)
	options.AdjustLink = func(config *link.Config) { // It is called for each site in turn.
		links[0].AdjustConfig(config)
		links = links[1:]
		f.cluster.AdjustLink(config)
	}
	return cluster.Launch(command.Context(), options)
}
