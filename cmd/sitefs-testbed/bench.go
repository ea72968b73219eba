package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/testbed/bench"
	"sitefs/testbed/cluster"
)

type benchFlags struct {
	options                                    bench.Options
	product                                    cluster.Options
	profile, baselineBinary, outputDirectory   string
	peers, suites, variants, sequencerVariants []string
	localPattern, bytesPattern                 string
	siteCount                                  int
	asJSON, skipSitefs                         bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Compare sitefs with its peers, its baseline or its own variants",
		Long: `Runs the same checked workloads through SMB against each system in turn, each time on a new
deployment. The peers need smbd, pdbedit, fusermount3, rclone, minio, syncthing and weed in PATH,
and the rewrite, bytes and local suites need smbclient.`,
		Example: `  sitefs-testbed bench --output results
  unshare --net sitefs-testbed bench --profile wan --sites 3 --suites save-to-open --no-sitefs --peers rclone-tuned
  sitefs-testbed bench --peers samba --suites local
  sitefs-testbed bench --peers= --suites save-to-open --baseline old/sitefs --variant 'small-cache:cache.max_size = "64MiB"'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runBenchmark(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.profile, "profile", "trio", "sites, links and load")
	flags.IntVar(&f.siteCount, "sites", 0, "number of sites (default: the profile's)")
	flags.StringSliceVar(&f.peers, "peers", bench.ListPeerNames(), "peers to run")
	flags.StringSliceVar(&f.suites, "suites", nil, fmt.Sprintf("some of %v (default: all)", bench.ListSuites()))
	flags.IntVar(&f.options.RoundCount, "rounds", 3, "runs of each system")
	flags.DurationVar(&f.options.LoadDuration, "duration", 30*time.Second, "length of the save-to-open load")
	flags.IntVar(&f.options.ProjectCount, "projects", 0, "directories that the load's files are spread over (default: 4 per site)")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "decides the data of the cold and bytes suites (default: random)")
	flags.Int64Var(&f.options.ProjectBytes, "project-size", 2e9, "bytes in the project of the cold suites; their model has a quarter of that")
	flags.DurationVar(&f.options.ColdTimeout, "cold-timeout", 2*time.Minute, "ends a cold pass, whose time is then a lower bound")
	flags.DurationVar(&f.options.LocalDuration, "local-duration", 2*time.Second, "length of each local measurement")
	flags.StringVar(&f.localPattern, "local-operations", "", "regular expression that selects local operations by name (default: all)")
	flags.StringVar(&f.bytesPattern, "bytes-cases", "", "regular expression that selects cases of the bytes suite by name (default: all)")
	flags.StringVar(&f.options.BytesDirectory, "bytes-files", "", "directory of files NAME.before and NAME.after, each pair a further case of the bytes suite")
	flags.IntSliceVar(&f.options.Local.ClientCounts, "local-clients", nil, "numbers of concurrent local clients (default 1,32)")
	flags.StringVar(&f.options.Local.TreeDirectory, "local-tree", "", "directory that the local suite also copies in and out, and deletes from the share")
	flags.StringVar(&f.options.Directory, "dir", "", "where deployments keep their data (default: the temporary directory)")
	flags.StringVar(&f.product.RemoteDirectory, "remote-dir", "", "where the store and the other sites of sitefs keep their data, to leave the disk to the first site (default: --dir)")
	flags.StringVar(&f.baselineBinary, "baseline", "", "another sitefs binary, run as the system \"baseline\"")
	flags.StringArrayVar(&f.variants, "variant", nil, "NAME:TOML, sitefs with that gateway configuration added; repeatable")
	flags.StringArrayVar(&f.sequencerVariants, "sequencer-variant", nil, "NAME:TOML, the same for the sequencers; may share a NAME with --variant")
	flags.BoolVar(&f.skipSitefs, "no-sitefs", false, "leave out the system \"sitefs\"")
	flags.StringVar(&f.outputDirectory, "output", "", "directory for bench.txt, bench.json and bench.svg")
	flags.BoolVar(&f.asJSON, "json", false, "print the result as JSON")
	addLinkFlags(flags, &f.product)
	addProductFlags(flags, &f.product)
	return command
}

func (f *benchFlags) runBenchmark(command *cobra.Command) (err error) {
	options := f.options
	options.Logger, f.product.Logger = newLogger(command), newLogger(command)
	if options.Profile, err = cluster.LookupProfile(f.profile); err != nil {
		return err
	}
	options.Profile.SiteCount = cmp.Or(f.siteCount, options.Profile.SiteCount)
	options.AdjustLink, options.Seed = f.product.AdjustLink, cmp.Or(options.Seed, uint64(rand.Uint32()))
	if options.Local.Pattern, err = regexp.Compile(f.localPattern); err != nil {
		return fmt.Errorf("--local-operations: %w", err)
	}
	if options.BytesPattern, err = regexp.Compile(f.bytesPattern); err != nil {
		return fmt.Errorf("--bytes-cases: %w", err)
	}
	if options.Systems, err = f.listSystems(); err != nil {
		return err
	}
	for _, suite := range f.suites {
		options.Suites = append(options.Suites, bench.Suite(suite))
	}
	if len(options.Suites) == 0 {
		options.Suites = bench.ListSuites()
	}
	if f.outputDirectory != "" {
		if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
			return err
		}
	}
	if options.Directory, err = os.MkdirTemp(options.Directory, "bench"); err != nil {
		return err
	}
	defer os.Remove(options.Directory)
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	result, err := bench.Run(command.Context(), options)
	if result == nil {
		return err
	}
	// An interrupted benchmark still reports the runs that finished.
	return errors.Join(err, printVerdict(command.OutOrStdout(), result, f.asJSON), writeBenchFiles(result, f.outputDirectory))
}

func (f *benchFlags) listSystems() (systems []bench.System, err error) {
	if !f.skipSitefs {
		systems = append(systems, bench.NewSitefsSystem("sitefs", f.product))
	}
	if f.baselineBinary != "" {
		systems = append(systems, bench.NewSitefsSystem("baseline", cluster.Options{
			GatewayBinary: f.baselineBinary, NoSequencer: f.product.NoSequencer, RemoteDirectory: f.product.RemoteDirectory, Logger: f.product.Logger,
			AdjustLink: f.product.AdjustLink, IsUDPBlocked: f.product.IsUDPBlocked,
		}))
	}
	var names []string
	variants := map[string]cluster.Options{}
	for index, variant := range slices.Concat(f.variants, f.sequencerVariants) {
		name, document, found := strings.Cut(variant, ":")
		if !found || name == "" {
			return nil, fmt.Errorf("variant is %q, expected NAME:TOML", variant)
		}
		options, exists := variants[name]
		if !exists {
			options, names = f.product, append(names, name)
		}
		if index < len(f.variants) {
			options.GatewayConfig = append(slices.Clip(options.GatewayConfig), document)
		} else {
			options.SequencerConfig = append(slices.Clip(options.SequencerConfig), document)
		}
		variants[name] = options
	}
	for _, name := range names {
		systems = append(systems, bench.NewSitefsSystem(name, variants[name]))
	}
	for _, name := range f.peers {
		peer, err := bench.LookupPeer(name)
		if err != nil {
			return nil, err
		}
		systems = append(systems, peer)
	}
	return systems, nil
}

func writeBenchFiles(result *bench.Result, outputDirectory string) error {
	if outputDirectory == "" {
		return nil
	}
	var text, encoded bytes.Buffer
	result.WriteText(&text)
	if err := writeJSON(&encoded, result); err != nil {
		return err
	}
	for name, data := range map[string][]byte{"bench.txt": text.Bytes(), "bench.json": encoded.Bytes(), "bench.svg": result.RenderPlot()} {
		if data != nil {
			if err := os.WriteFile(filepath.Join(outputDirectory, name), data, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}
