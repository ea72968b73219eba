package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/gateway"
	"sitefs/internal/storage/objectstore"
)

func newCopyManifestCommand() *cobra.Command {
	var writer bucketcopy.ManifestWriter
	var previousPath, changedPath string
	command := &cobra.Command{
		Use:   "copy-manifest FILE",
		Short: "Record which versions of the imported objects a copy of the bucket holds",
		Long: `Run it on the original bucket right after copying that, and put FILE into the copy as
"copy-manifest" under store.prefix. It only lists the bucket.`,
		Example: "  sitefs copy-manifest manifest && rclone copyto --ignore-times manifest s3:firm-new/.sitefs/copy-manifest",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			var changedKeys bytes.Buffer
			if previousPath != "" {
				previous, err := readListing(previousPath)
				if err != nil {
					return err
				}
				writer.OnKey = func(current objectstore.ObjectInfo) {
					if previous.Omits(current.Key, current.VersionID) && !strings.Contains(current.Key, "\n") {
						fmt.Fprintf(&changedKeys, "%s;%s\n", current.LastModified.UTC().Format(time.RFC3339Nano), current.Key)
					}
				}
			}
			keyCount, err := gateway.WriteCopyManifest(command.Context(), configuration, arguments[0], writer)
			if err == nil && changedPath != "" {
				err = os.WriteFile(changedPath, changedKeys.Bytes(), 0o600)
			}
			if err != nil {
				return err
			}
			return printResult(command, map[string]int{"key_count": keyCount}, func(output *textOutput) {
				output.printLine("%s lists %s.", arguments[0], display.FormatCount(keyCount, "plain key"))
			})
		},
	}
	command.Flags().BoolVar(&writer.AssumesCopied, "assume-copied", false, "run on a copy whose original is gone, and take each object for its key's last import")
	command.Flags().StringVar(&previousPath, "previous", "", "the manifest of the previous backup, or an empty `file`")
	command.Flags().StringVar(&changedPath, "changed-keys", "", "the `file` for the time and name of each key whose version --previous lacks")
	command.MarkFlagsRequiredTogether("previous", "changed-keys")
	return command
}

func readListing(path string) (bucketcopy.Listing, error) {
	manifest, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	listing, err := bucketcopy.ParseListing(manifest)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return listing, nil
}
