package cluster

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"sitefs/internal/server/smb/auth"
)

// table is a TOML table.
type table = map[string]any

// tableArray is an array of tables that extra configuration extends instead of replacing.
type tableArray []any

func (c *Cluster) buildStoreConfig(addresses []string) table {
	config := table{
		"bucket": c.store.Bucket, "region": "us-east-1", "access_key_id": c.store.AccessKey, "secret_access_key": c.store.SecretKey,
		"path_style": true, "allow_http": true,
	}
	scheme := "http://"
	if c.profile.HasRealisticStore {
		scheme = "https://"
		config["ca_file"] = filepath.Join(c.options.Directory, certificateFileName)
	}
	var endpoints []string
	for _, address := range addresses {
		endpoints = append(endpoints, scheme+address)
	}
	config["endpoints"] = endpoints
	return config
}

func (c *Cluster) buildSequencerConfig(listenAddress string, storeAddresses []string) table {
	return table{
		"store":     c.buildStoreConfig(storeAddresses),
		"sequencer": table{"listen": listenAddress, "secret": c.state.FeedSecret},
	}
}

func (c *Cluster) buildGatewayConfig(siteName string, gateway Gateway, stateDirectory string, storeAddresses, sequencerAddresses []string) table {
	passwordHash := auth.HashPassword(c.state.Password)
	return table{
		"site":            siteName,
		"state_directory": stateDirectory,
		"store":           c.buildStoreConfig(storeAddresses),
		"feed":            table{"sequencers": sequencerAddresses, "secret": c.state.FeedSecret},
		"smb": table{
			"listen": gateway.SMBAddress,
			"shares": tableArray{table{"name": ShareName, "path": "/"}},
			"users":  tableArray{table{"name": UserName, "nt_hash": hex.EncodeToString(passwordHash[:])}},
		},
		"journal": table{"max_size": "10GiB"},
		"cache":   table{"max_size": "10GiB"},
		"admin":   table{"listen": gateway.AdminAddress},
	}
}

// writeConfigFile merges the TOML documents in overrides into config and writes the result.
func writeConfigFile(path string, config table, overrides []string) error {
	for _, document := range overrides {
		var override table
		if err := toml.Unmarshal([]byte(document), &override); err != nil {
			return fmt.Errorf("parse extra configuration %q as TOML: %w", document, err)
		}
		mergeTables(config, override)
	}
	data, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// mergeTables merges tables recursively and appends to the built-in users and shares. Any other value is replaced.
func mergeTables(destination, source table) {
	for key, value := range source {
		sourceTable, isSourceTable := value.(table)
		destinationTable, isDestinationTable := destination[key].(table)
		sourceArray, isSourceArray := value.([]any)
		destinationArray, isDestinationArray := destination[key].(tableArray)
		switch {
		case isSourceTable && isDestinationTable:
			mergeTables(destinationTable, sourceTable)
		case isSourceArray && isDestinationArray:
			destination[key] = append(destinationArray, sourceArray...)
		default:
			destination[key] = value
		}
	}
}
