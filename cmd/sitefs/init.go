package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/config"
	"sitefs/internal/server/gateway"
)

// settingFlags maps each flag of init and join to the configuration key that it sets.
var settingFlags = map[string]string{
	"site": "site", "state-directory": "state_directory", "bucket": "store.bucket", "region": "store.region", "endpoint": "store.endpoints",
	"path-style": "store.path_style", "allow-http": "store.allow_http", "ca-file": "store.ca_file", "sequencer": "feed.sequencers",
	"listen": "smb.listen", "keytab": "smb.keytab", "admin-listen": "admin.listen", "administrator": "smb.administrators",
}

func newInitCommand() *cobra.Command {
	command := newSetupCommand(createVolume, &cobra.Command{
		Use:   "init",
		Short: "Prepare a bucket and configure the first site",
		Long: `Create the bucket if it is missing, turn on versioning, check it, and create the volume.
With --site, write the configuration file from the flags; otherwise read it. It is safe to repeat.`,
		Example: "  sitefs init --site london --bucket firm-files --region eu-west-2 --user ana",
	})
	command.Flags().Duration("versioning-delay", 0, "how long to wait for versioning before creating the volume (default 15m on Amazon S3, otherwise 0)")
	command.Flags().StringSlice("administrator", nil, "local user or `SID` who may change the ACL of the volume's root (default: --user)")
	return command
}

// createVolume waits also if versioning was already enabled, since no request tells how long ago that was.
func createVolume(command *cobra.Command, configuration *config.Config) (feed.Volume, error) {
	delay, _ := command.Flags().GetDuration("versioning-delay") // The flag exists.
	if !command.Flag("versioning-delay").Changed {
		delay = configuration.Store.GetVersioningDelay()
	} else if delay < 0 {
		return feed.Volume{}, fmt.Errorf("%w: --versioning-delay is %s, expected 0 or more", errUsage, delay)
	}
	return gateway.CreateVolume(command.Context(), configuration, func(ctx context.Context) error {
		if delay > 0 {
			command.PrintErrf("Waiting %s for versioning to take effect. If it has been enabled for that long, --versioning-delay 0 skips this.\n", delay)
		}
		return platform.Sleep(ctx, platform.System{}, delay)
	})
}

func checkVolume(command *cobra.Command, configuration *config.Config) (feed.Volume, error) {
	return gateway.CheckVolume(command.Context(), configuration)
}

func newJoinCommand() *cobra.Command {
	command := newSetupCommand(checkVolume, &cobra.Command{
		Use:     "join",
		Short:   "Configure a further site of an existing volume",
		Long:    "Check the bucket and its volume, and write the configuration file from another site's file and the flags.",
		Example: "  sitefs join --site paris --from london.toml --key paris.key",
	})
	command.Flags().String("from", "", "another site's configuration `file`")
	command.Flags().String("key", "", "`file` from \"sitefs enroll --site\", which sequencers and relays require")
	_ = command.MarkFlagRequired("site") // The flag exists.
	return command
}

func newSetupCommand(openVolume func(*cobra.Command, *config.Config) (feed.Volume, error), command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	flags.String("site", "", "`name` of this office; it appears in the names of conflict copies")
	flags.String("bucket", "", "`name` of the bucket")
	flags.String("region", "", "region of the bucket")
	flags.StringSlice("endpoint", nil, "`URL` of a store other than Amazon S3")
	flags.Bool("path-style", false, "put the bucket in the URL's path, as MinIO and Ceph expect")
	flags.Bool("allow-http", false, "accept an endpoint without TLS")
	flags.String("ca-file", "", "PEM `file` with the store's certificate authority")
	flags.StringSlice("sequencer", nil, "`host:port` of a sequencer; the first one is preferred")
	flags.String("user", "", "`name` of a local user, whose password is asked for")
	flags.String("keytab", "", "Kerberos keytab `file`")
	flags.String("state-directory", "", "`directory` of the journal, cache and index (default /var/lib/sitefs)")
	flags.String("listen", "", "SMB `address` (default :445)")
	flags.String("admin-listen", "", "`address` of the dashboard (default 127.0.0.1:7480)")
	addAdministratorKeyFlag(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		var volume feed.Volume
		var hasServers bool
		check := func(configuration *config.Config) (err error) {
			if volume, err = openVolume(command, configuration); err != nil {
				return err
			}
			hasServers = configuration.Feed.HasServers()
			return setUpKeys(command, configuration)
		}
		if err := setUpSite(command, check); err != nil {
			return err
		}
		path := command.Flag("config").Value.String()
		return printResult(command, map[string]string{"volume_id": fmt.Sprintf("%016x", volume.ID), "config": path}, func(output *textOutput) {
			output.printLine("Volume %016x is ready, and %s configures this site.", volume.ID, path)
			output.printLine("Start the gateway:  systemctl enable --now sitefs-gateway")
			if !hasServers {
				output.printLine("Add an office:      sitefs join --site NAME --from COPY-OF-THAT-FILE")
				return
			}
			output.printLine("Add an office:      sitefs enroll --site NAME")
			output.printLine("Then, there:        sitefs join --site NAME --from COPY-OF-THAT-FILE --key NAME.key")
		})
	}
	return command
}

// setUpSite calls check with the existing configuration file or, given any setting, with a new one.
func setUpSite(command *cobra.Command, check func(*config.Config) error) error {
	settings, err := collectSettings(command)
	if err != nil {
		return err
	}
	if len(settings) > 0 {
		return settings.CreateFile(command.Flag("config").Value.String(), check)
	}
	configuration, err := loadConfig(command)
	if err != nil {
		return err
	}
	return check(configuration)
}

func collectSettings(command *cobra.Command) (settings config.Settings, err error) {
	settings = config.Settings{}
	if from := command.Flag("from"); from != nil && from.Changed {
		if settings, err = config.ReadSettings(from.Value.String()); err != nil {
			return nil, err
		}
		site := command.Flag("site").Value.String()
		if otherSite, _ := settings["site"].(string); namespace.FoldName(otherSite) == namespace.FoldName(site) {
			return nil, fmt.Errorf("%w: --site is %q, expected a name other than that of --from; to replace that gateway, copy its file", errUsage, site)
		}
		settings.Set("smb.server_name", nil) // It names the other site's host.
		settings.Set("pair", nil)
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		key, isSetting := settingFlags[flag.Name]
		switch list, isList := flag.Value.(pflag.SliceValue); {
		case !isSetting:
		case isList:
			settings.Set(key, list.GetSlice())
		case flag.Value.Type() == "bool":
			settings.Set(key, flag.Value.String() == "true")
		case strings.HasSuffix(key, "_file") || key == "state_directory" || key == "smb.keytab":
			err = errors.Join(err, settings.SetPath(key, flag.Value.String()))
		default:
			settings.Set(key, flag.Value.String())
		}
	})
	if user := command.Flag("user"); user.Changed && err == nil {
		var hash string
		hash, err = readPasswordHash(command)
		settings.SetUser(user.Value.String(), hash)
		if command.Name() == "init" && !command.Flag("administrator").Changed {
			settings.Set("smb.administrators", []string{user.Value.String()})
		}
	}
	return settings, err
}
