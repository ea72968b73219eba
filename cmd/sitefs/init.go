package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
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
	"site": "site", "state-directory": "state_directory", "bucket": "store.bucket", "prefix": "store.prefix", "region": "store.region", "endpoint": "store.endpoints",
	"path-style": "store.path_style", "allow-http": "store.allow_http", "ca-file": "store.ca_file", "sequencer": "feed.sequencers",
	"listen": "smb.listen", "keytab": "smb.keytab", "admin-listen": "admin.listen", "administrator": "smb.administrators",
	"access-key-id": "store.access_key_id",
}

const secretKeyVariable = "SITEFS_SECRET_ACCESS_KEY"

func newInitCommand() *cobra.Command {
	command := newSetupCommand(createVolume, &cobra.Command{
		Use:   "init",
		Short: "Prepare a bucket and configure the first site",
		Long: `Create the bucket if it is missing, turn on versioning, check it, and create the volume.
With --site, write the configuration file from the flags; otherwise read it. It is safe to repeat.
With --volume, add that volume to the file, or write a file that has only that volume.`,
		Example: "  sitefs init --site london --bucket firm-files --region eu-west-2 --user ana\n  sitefs init --volume airport --bucket airport-files --region ap-southeast-1",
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
		Use:   "join",
		Short: "Configure a further site of an existing volume",
		Long: `Check the bucket and its volume, and write the configuration file from another site's file and the flags.
With --volume, take only that volume, and add it to the configuration file if there is one.`,
		Example: "  sitefs join --site paris --from london.toml\n  sitefs join --volume airport --from london.toml",
	})
	command.Flags().String("from", "", "another site's configuration `file`")
	return command
}

func newSetupCommand(openVolume func(*cobra.Command, *config.Config) (feed.Volume, error), command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	flags.String("site", "", "`name` of this office; it appears in the names of conflict copies")
	flags.String("bucket", "", "`name` of the bucket")
	flags.String("prefix", "", "`prefix` of the volume's objects in the bucket (default .sitefs/)")
	flags.String("access-key-id", "", "`ID` of a key to write to the file, whose secret is in "+secretKeyVariable+" or is asked for")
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
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		var volumes []readyVolume
		isAdded, err := setUpSite(command, func(view *config.Config) error {
			volume, err := openVolume(command, view)
			if err != nil && view.VolumeName != config.MainVolumeName {
				err = fmt.Errorf("volume %s: %w", view.VolumeName, err)
			}
			volumes = append(volumes, readyVolume{view.VolumeName, volume.ID})
			return err
		})
		if err != nil {
			return err
		}
		return printReadyVolumes(command, volumes, isAdded)
	}
	return command
}

type readyVolume struct {
	name string
	id   uint64
}

func printReadyVolumes(command *cobra.Command, volumes []readyVolume, isAdded bool) error {
	path, joinFlag := command.Flag("config").Value.String(), ""
	for _, volume := range volumes {
		result := map[string]string{"volume_id": fmt.Sprintf("%016x", volume.id), "config": path}
		description := result["volume_id"]
		if volume.name != config.MainVolumeName || len(volumes) > 1 {
			result["volume"], description = volume.name, fmt.Sprintf("%s (%s)", volume.name, description)
		}
		if isAdded {
			joinFlag = fmt.Sprintf(" --volume %q", volume.name)
		}
		err := printResult(command, result, func(output *textOutput) {
			output.printLine("Volume %s is ready, and %s configures this site.", description, path)
		})
		if err != nil {
			return err
		}
	}
	if isJSON(command) {
		return nil
	}
	return writeText(command.OutOrStdout(), func(output *textOutput) {
		if isAdded {
			output.printLine("Serve the volume:   systemctl restart sitefs-gateway")
		} else {
			output.printLine("Start the gateway:  systemctl enable --now sitefs-gateway")
		}
		output.printLine("Add an office:      sitefs join --site NAME --from COPY-OF-THAT-FILE%s", joinFlag)
	})
}

// setUpSite calls check with the view of each volume that the command is about. Those are in the existing configuration
// file or, given any setting, in a new one. With --volume, the settings add that volume to an existing file.
func setUpSite(command *cobra.Command, check func(*config.Config) error) (isAdded bool, err error) {
	name, err := getVolumeFlag(command)
	if err != nil {
		return false, err
	}
	path := command.Flag("config").Value.String()
	_, statErr := os.Stat(path)
	if isAdded = name != "" && statErr == nil; isAdded {
		err = refuseSiteFlags(command)
	} else if command.Name() == "join" && !command.Flag("site").Changed {
		err = fmt.Errorf("%w: --site is not set, expected the name of this office", errUsage)
	}
	if err != nil {
		return false, err
	}
	settings, err := collectSettings(command, name)
	checkSelected := func(configuration *config.Config) error {
		views, err := selectVolumes(command, configuration)
		for _, view := range views {
			err = errors.Join(err, check(view))
		}
		return err
	}
	switch {
	case err != nil:
		return false, err
	case isAdded && len(settings.ListVolumeNames()) > 0:
		return true, settings.AddVolume(path, name, check)
	case len(settings) > 0:
		return false, settings.CreateFile(path, checkSelected)
	}
	configuration, err := loadGatewayConfig(command)
	if err != nil {
		return false, err
	}
	return false, checkSelected(configuration)
}

func isVolumeKey(key string) bool {
	return strings.HasPrefix(key, "store.") || strings.HasPrefix(key, "feed.")
}

// refuseSiteFlags fails if a flag would change more of the existing file than its volumes. --site may repeat its site.
func refuseSiteFlags(command *cobra.Command) error {
	existing, err := loadGatewayConfig(command)
	if err != nil {
		return err
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		key, isSetting := settingFlags[flag.Name]
		isSameSite := key == "site" && flag.Value.String() == existing.Site
		if isSetting && !isVolumeKey(key) && !isSameSite || flag.Name == "user" {
			err = fmt.Errorf("%w: --%s is for a new site, and %s exists: leave it out to add the volume, or choose another file with --config", errUsage, flag.Name, existing.Path)
		}
	})
	return err
}

// readOtherSite returns the settings of --from that this site takes, which are only those of volumeName unless it is empty.
func readOtherSite(command *cobra.Command, volumeName string) (config.Settings, error) {
	settings, err := config.ReadSettings(command.Flag("from").Value.String())
	if err != nil {
		return nil, err
	}
	site := command.Flag("site").Value.String()
	if otherSite, _ := settings["site"].(string); site != "" && namespace.FoldName(otherSite) == namespace.FoldName(site) {
		return nil, fmt.Errorf("%w: --site is %q, expected a name other than that of --from; to replace that gateway, copy its file", errUsage, site)
	}
	settings.Set("smb.server_name", nil) // It names the other site's host.
	settings.Set("pair", nil)
	if volumeName != "" {
		err = settings.KeepOnlyVolume(volumeName)
	}
	return settings, err
}

// collectSettings puts the flags for the store and the feed into the volume with volumeName, or else into the only one.
func collectSettings(command *cobra.Command, volumeName string) (settings config.Settings, err error) {
	settings = config.Settings{}
	if from := command.Flag("from"); from != nil && from.Changed {
		if settings, err = readOtherSite(command, volumeName); err != nil {
			return nil, err
		}
	}
	names := settings.ListVolumeNames()
	volumeName = cmp.Or(volumeName, cmp.Or(names...), config.MainVolumeName)
	command.Flags().Visit(func(flag *pflag.Flag) {
		key, isSetting := settingFlags[flag.Name]
		switch {
		case !isSetting:
		case !isVolumeKey(key):
			err = errors.Join(err, applyFlag(settings, key, flag))
		case len(names) > 1:
			err = fmt.Errorf("%w: --%s needs --volume, expected one of %q", errUsage, flag.Name, names)
		default:
			err = errors.Join(err, applyFlag(settings.GetVolume(volumeName), key, flag))
		}
	})
	if command.Name() == "init" && command.Flag("sequencer").Changed {
		settings.GetVolume(volumeName).Set("feed.secret", rand.Text()+rand.Text())
	}
	if command.Name() == "init" && len(settings) > 0 {
		settings.Set("settings.secret", rand.Text()+rand.Text())
	}
	if command.Flag("access-key-id").Changed && err == nil {
		var secretKey string
		secretKey, err = readSecret(command, secretKeyVariable, "Secret access key")
		settings.GetVolume(volumeName).Set("store.secret_access_key", secretKey)
	}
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

func applyFlag(settings config.Settings, key string, flag *pflag.Flag) error {
	switch list, isList := flag.Value.(pflag.SliceValue); {
	case isList:
		settings.Set(key, list.GetSlice())
	case flag.Value.Type() == "bool":
		settings.Set(key, flag.Value.String() == "true")
	case strings.HasSuffix(key, "_file") || key == "state_directory" || key == "smb.keytab":
		return settings.SetPath(key, flag.Value.String())
	default:
		settings.Set(key, flag.Value.String())
	}
	return nil
}
