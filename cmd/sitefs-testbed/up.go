package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/scale"
)

func newUpCommand() *cobra.Command {
	var options cluster.Options
	var hostsPath, secretPath string
	var fileCount int
	command := &cobra.Command{
		Use:   "up --dir DIRECTORY",
		Short: "Run a cluster in the foreground",
		Long: `Starts the store nodes, two sequencers, and a gateway and a delayed link for each site.
Writes DIRECTORY/cluster.json when every share answers, and stops on SIGINT or SIGTERM.
An existing DIRECTORY is resumed with its data, profile and site count.

With --hosts it runs one machine's part. Give every machine the same flags, except --host-index.`,
		Example: `  sitefs-testbed up --dir /tmp/firm --profile firm --gateway-config 'cache.max_size = "1GiB"'`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Logger = newLogger(command)
			if hostsPath != "" {
				secret, err := os.ReadFile(secretPath)
				if err != nil {
					return err
				}
				options.Secret = strings.TrimSpace(string(secret))
				if options.Hosts, err = cluster.ReadHosts(command.Context(), hostsPath); err != nil {
					return err
				}
			}
			if fileCount > 0 {
				options.PrepareVolume = newPopulator(options, fileCount)
			}
			running, err := cluster.Launch(command.Context(), options)
			if err != nil {
				return err
			}
			defer running.Stop()
			fmt.Fprintf(command.OutOrStdout(), "%d sites are ready: %s\n", len(running.Description().Sites), running.DescriptionPath())
			group, ctx := errgroup.WithContext(command.Context())
			for _, site := range running.Description().Sites {
				if site.WorkerAddress != "" && !running.IsRemote(site.Name) {
					group.Go(func() error { return serveWorkers(ctx, site.WorkerAddress, site.SMBAddress, options.Logger) })
				}
			}
			<-ctx.Done()
			return group.Wait()
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory for every node's configuration, data and log")
	flags.StringVar(&options.Profile, "profile", "", "trio (default), firm, firm-slow, global, or wan or enterprise, which need root")
	flags.IntVar(&options.SiteCount, "sites", 0, "number of sites (default: the profile's)")
	flags.IntVar(&options.StoreNodeCount, "store-nodes", 0, "1 or 3 (default 3)")
	flags.BoolVar(&options.HasPairs, "pairs", false, "give every site two gateways, such as site01a and site01b")
	flags.BoolVar(&options.NoDelay, "no-delay", false, "remove link delays, rate caps and store latency")
	flags.StringVar(&options.StoreModel, "store-model", "", "s3 gives the store a median latency of 50 ms and 90 MB/s for each request (default: the profile's latency)")
	flags.BoolVar(&options.HasProxy, "proxy", false, "wan: give each gateway an HTTPS_PROXY in its office, with stock TCP")
	flags.BoolVar(&options.CountsMessages, "messages", false, "turn on the messages to authors, which load then counts")
	flags.IntVar(&options.RelayCount, "relays", 0, "relays beside the sequencers")
	flags.IntVar(&fileCount, "files", 0, "generated files, without content, with which a new volume starts")
	flags.StringVar(&hostsPath, "hosts", "", "file with a line for each machine: its address, and store, sequencer, relay, sites or load")
	flags.IntVar(&options.HostIndex, "host-index", 0, "this machine's position in --hosts, from 0")
	flags.StringVar(&secretPath, "secret-file", "", "file with a random text that every machine of --hosts shares")
	command.MarkFlagsRequiredTogether("hosts", "host-index", "secret-file")
	addLinkFlags(flags, &options)
	addProductFlags(flags, &options)
	_ = command.MarkFlagRequired("dir")
	return command
}

// newPopulator returns a function that populates the volume, unless an earlier run in the same directory has.
func newPopulator(options cluster.Options, fileCount int) func(context.Context, cluster.StoreAccess) error {
	return func(ctx context.Context, store cluster.StoreAccess) error {
		markerPath := filepath.Join(options.Directory, "populated")
		if _, err := os.Stat(markerPath); err == nil {
			return nil
		}
		if _, err := scale.PopulateVolume(ctx, scale.PopulateOptions{Store: store, FileCount: fileCount, Logger: options.Logger}); err != nil {
			return err
		}
		return os.WriteFile(markerPath, nil, 0o600)
	}
}

// addLinkFlags adds the flags that change the links of the wan profile.
func addLinkFlags(flags *pflag.FlagSet, options *cluster.Options) {
	lossPercent := flags.Float64("loss", 0.1, "wan: percentage of packets lost in each direction")
	hasBurstLoss := flags.Bool("burst-loss", false, "wan: lose packets in bursts of 5 to 30")
	maxQueueDelay := flags.Duration("queue", 50*time.Millisecond, "wan: length of each link's queue, or the burst size of --policer")
	hasPolicer := flags.Bool("policer", false, "wan: drop the packets that exceed a link's rate, instead of queueing them")
	congestionControl := flags.String("congestion-control", "cubic", "wan: default congestion control of every TCP connection on a link")
	flags.BoolVar(&options.IsUDPBlocked, "block-udp", false, "wan: drop all UDP packets")
	options.AdjustLink = func(config *link.Config) {
		config.HasBurstLoss = config.HasBurstLoss || *hasBurstLoss
		config.CongestionControl, config.HasPolicer = *congestionControl, *hasPolicer
		if flags.Changed("queue") {
			config.MaxQueueDelay = *maxQueueDelay
		}
		if flags.Changed("loss") {
			config.LossRate = *lossPercent / 100
		}
	}
}

// addProductFlags adds the flags that select the sitefs build and its configuration.
func addProductFlags(flags *pflag.FlagSet, options *cluster.Options) {
	flags.BoolVar(&options.NoSequencer, "no-sequencer", false, "run the feed through the bucket only")
	flags.StringVar(&options.GatewayBinary, "sitefs", "", "sitefs binary (default: the one beside sitefs-testbed)")
	flags.StringArrayVar(&options.GatewayConfig, "gateway-config", nil, "TOML text merged into every gateway's configuration; repeatable")
	flags.StringArrayVar(&options.SequencerConfig, "sequencer-config", nil, "TOML text merged into every sequencer's configuration; repeatable")
}

func newFaultCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "fault --dir DIRECTORY ACTION NAME",
		Short: "Inject a fault into a running cluster, or end one",
		Long: `NAME is a site (site01...), a member of a pair (site01a...), store1 to store3, store-leader, sequencer1, sequencer2,
active-sequencer or a relay (relay1...). ACTION is one of:

  kill, start      SIGKILL; start returns when the node answers
  kill-and-lose-handles
                   kill a gateway so that, as after a power loss, no client can reclaim a handle
  stop             SIGTERM
  pause, resume    SIGSTOP and SIGCONT
  partition, heal  cut the node from all other nodes, but not a site from its clients
  snapshot-disk    save a copy of the node's disk
  old-disk         kill the node and start it from that copy
  empty-disk       kill the node and start it without its data

These degrade a part without stopping it:

  slow-store, throttle-store, restore-store  for NAME store: add 2 s to each request, or answer 80% with 503
  slow-disk, restore-disk                    add 200 ms to each sync; needs strace
  flap-link, heal                            partition the node for 2 s in every 3
  pause-periodically[=400ms], resume         pause the process for that long at a time, 80% of the time
  slow-link[=50], restore-link               limit each direction to that many Mbit/s: between a relay or sequencer
                                             of the wan profile and all sites, or between the members of a pair

A paired site's name selects both members. Its partition leaves them joined. With pairs:

  split, rejoin    cut only the link between the two members

For a site of the wan profile:

  drop-flows                silently drop the packets of its existing connections, for ever
  drop-idle-flows           the same for those that have been idle for 2 seconds
  block-udp, unblock-udp    drop all its UDP packets
  halve-rate, restore-rate  change the rate of its link`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := cluster.ReadDescription(filepath.Join(directory, cluster.DescriptionFileName))
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("no cluster is running in %s: %w", directory, err)
			} else if err != nil {
				return err
			}
			return description.ApplyFault(command.Context(), cluster.Action(arguments[0]), arguments[1])
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory given to up")
	_ = command.MarkFlagRequired("dir")
	return command
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
