package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"sitefs/internal/replication/enrollment"
	"sitefs/internal/server/config"
	"sitefs/internal/server/gateway"
)

const administratorKeyFlag = "administrator-key"

func newEnrollCommand() *cobra.Command {
	var site, outputPath string
	command := &cobra.Command{
		Use:   "enroll",
		Short: "Make the key of a gateway, or of the sequencers and relays",
		Long: `Make a key and sign it with the administrator's key, which is created if the volume has none.
Install a gateway's key as /etc/sitefs/sitefs.key, or pass it to "sitefs join --key".
Install that of the sequencers and relays as /etc/sitefs/sequencer.key.`,
		Example: "  sitefs enroll --site paris\n  sitefs enroll --sequencer",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flag("site").Changed {
				if err := config.ValidateSite(site); err != nil {
					return err
				}
			}
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			trust, err := gateway.ReadTrust(command.Context(), configuration)
			if err != nil {
				return err
			}
			administrator, err := openAdministrator(command, trust.Authority == nil)
			if err != nil {
				return err
			}
			path := cmp.Or(outputPath, cmp.Or(site, "sequencer")+".key")
			if err := writeNewKey(command, configuration, administrator, site, path, true); err != nil {
				return err
			}
			return printResult(command, map[string]string{"key": path}, func(output *textOutput) {
				output.printLine("%s is the key of %s. It is a secret.", path, enrollment.Holder{Site: site}.Describe())
			})
		},
	}
	command.Flags().StringVar(&site, "site", "", "`name` of the gateway's office")
	command.Flags().Bool("sequencer", false, "make the key of the sequencers and relays")
	command.Flags().StringVar(&outputPath, "output", "", "`file` to create (default: NAME.key, or sequencer.key)")
	addAdministratorKeyFlag(command)
	command.MarkFlagsOneRequired("site", "sequencer")
	command.MarkFlagsMutuallyExclusive("site", "sequencer")
	return command
}

func addAdministratorKeyFlag(command *cobra.Command) {
	command.Flags().String(administratorKeyFlag, "", "`file` with the administrator's key (default: "+config.AdministratorKeyName+" beside the configuration file)")
}

// openAdministrator reads the administrator's key. With mayCreate, it first makes the file if that is missing.
func openAdministrator(command *cobra.Command, mayCreate bool) (enrollment.Administrator, error) {
	path := cmp.Or(command.Flag(administratorKeyFlag).Value.String(), filepath.Join(filepath.Dir(command.Flag("config").Value.String()), config.AdministratorKeyName))
	administrator, err := config.LoadAdministrator(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return administrator, err
	}
	if !mayCreate {
		return administrator, fmt.Errorf("%w; name the administrator's key with --%s", err, administratorKeyFlag)
	}
	administrator = enrollment.GenerateAdministrator()
	if err := config.WriteKeyFile(path, administrator.Encode(), false); err != nil {
		return administrator, err
	}
	command.PrintErrf("%s is the administrator's key, which enrolls offices and sequencers. Move it off the gateways, and keep a copy.\n", path)
	return administrator, nil
}

func writeNewKey(command *cobra.Command, configuration *config.Config, administrator enrollment.Administrator, site, path string, isForService bool) error {
	key, err := gateway.Enroll(command.Context(), configuration, administrator, site)
	if err != nil {
		return err
	}
	return config.WriteKeyFile(path, key.Encode(), isForService)
}

// setUpKeys is the part of init and join that gives the site a key. init also makes the keys that a new volume lacks.
func setUpKeys(command *cobra.Command, configuration *config.Config) error {
	ctx, keyPath := command.Context(), configuration.GetKeyPath()
	if source := command.Flag("key"); source != nil && source.Changed {
		return installKey(command, configuration, source.Value.String())
	}
	key, err := configuration.LoadGatewayKey()
	if err != nil {
		return err
	}
	trust, err := gateway.ReadTrust(ctx, configuration)
	if err != nil {
		return err
	}
	isNewVolume := command.Name() == "init" && trust.AreKeysRequired && trust.Authority == nil
	if !isNewVolume {
		if !configuration.Feed.HasServers() || !trust.AreKeysRequired {
			return nil
		}
		if key != nil {
			return gateway.CheckKey(ctx, configuration, key)
		}
	}
	administrator, err := openAdministrator(command, isNewVolume)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the sequencers admit only enrolled gateways: run `sitefs enroll --site %q` where the administrator's key is, and pass its output to `sitefs join --key`: %w", configuration.Site, err)
	} else if err != nil {
		return err
	}
	if isNewVolume {
		if err := gateway.PublishAuthority(ctx, configuration, administrator); err != nil {
			return err
		}
	}
	if !configuration.Feed.HasServers() {
		return nil
	}
	if sequencerKey, err := configuration.LoadSequencerKey(); err != nil {
		return err
	} else if isNewVolume && sequencerKey == nil {
		if err := writeNewKey(command, configuration, administrator, "", configuration.GetSequencerKeyPath(), false); err != nil {
			return err
		}
		command.PrintErrf("%s is the key of the sequencers. Move it to their machines.\n", configuration.GetSequencerKeyPath())
	}
	if key != nil {
		return gateway.CheckKey(ctx, configuration, key)
	}
	return writeNewKey(command, configuration, administrator, configuration.Site, keyPath, true)
}

// installKey copies an enrolled key of the site to its file beside the configuration.
func installKey(command *cobra.Command, configuration *config.Config, sourcePath string) error {
	key, err := config.LoadKey(sourcePath, configuration.Site)
	if err != nil {
		return err
	}
	if err := gateway.CheckKey(command.Context(), configuration, key); err != nil {
		return fmt.Errorf("--key %s: %w", sourcePath, err)
	}
	return config.WriteKeyFile(configuration.GetKeyPath(), key.Encode(), true)
}

// copyKeyForMember gives the second member of a pair the key of the first. It returns the new file, or "" if there is no key.
func copyKeyForMember(configuration *config.Config, memberConfigPath string) (string, error) {
	key, err := configuration.LoadGatewayKey()
	if key == nil || err != nil {
		return "", err
	}
	path := config.GetGatewayKeyPath(memberConfigPath)
	return path, config.WriteKeyFile(path, key.Encode(), false)
}
