package cluster

import (
	"crypto/sha256"
	"os"
	"path/filepath"

	"sitefs/internal/replication/enrollment"
	"sitefs/internal/server/config"
)

// Keys are files beside the configuration, which the programs of earlier releases do not read.

const initDirectoryName = "init"

// getAdministrator returns the same key on every host.
func (c *Cluster) getAdministrator() enrollment.Administrator {
	return enrollment.NewAdministrator(sha256.Sum256([]byte(deriveSecret(c.state.FeedSecret, "administrator"))))
}

// AdministratorKeyPath returns the file with the administrator's key, on the host that has initialized the volume.
func (c *Cluster) AdministratorKeyPath() string {
	return filepath.Join(c.options.Directory, initDirectoryName, config.AdministratorKeyName)
}

// writeKey enrolls n as a gateway of site or, if that is empty, as a sequencer. It keeps the key of an earlier run.
func (c *Cluster) writeKey(n *node, site string) error {
	path := n.getPath(config.SequencerKeyName)
	if site != "" {
		path = config.GetGatewayKeyPath(n.getPath(configFileName))
	}
	if _, err := os.Stat(path); err == nil || c.options.OmitsKeys {
		return nil
	}
	key, err := c.getAdministrator().Enroll(enrollment.Holder{Site: site})
	if err != nil {
		return err
	}
	return os.WriteFile(path, key.Encode(), 0o600)
}
