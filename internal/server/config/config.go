// Package config reads and validates the TOML file that every sitefs command shares.
package config

import (
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"

	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/cache"
)

// Config is the whole file. docs/configuration.md describes each key.
type Config struct {
	// Path is the file that Load read.
	Path string `toml:"-"`

	Site           string      `toml:"site"`
	StateDirectory string      `toml:"state_directory"`
	Store          Store       `toml:"store"`
	Feed           Feed        `toml:"feed"`
	Sequencer      Sequencer   `toml:"sequencer"`
	SMB            SMB         `toml:"smb"`
	Directories    Directories `toml:"directories"`
	Pair           Pair        `toml:"pair"`
	Journal        Journal     `toml:"journal"`
	Cache          Cache       `toml:"cache"`
	Index          Index       `toml:"index"`
	Admin          Admin       `toml:"admin"`
	Portal         Portal      `toml:"portal"`
	Log            Log         `toml:"log"`
}

// Store describes the bucket.
type Store struct {
	Bucket               string   `toml:"bucket"`
	Prefix               string   `toml:"prefix"`
	Region               string   `toml:"region"`
	Endpoints            []string `toml:"endpoints"`
	PathStyle            bool     `toml:"path_style"`
	AllowHTTP            bool     `toml:"allow_http"`
	CAFile               string   `toml:"ca_file"`
	AccessKeyID          string   `toml:"access_key_id"`
	SecretAccessKey      string   `toml:"secret_access_key"`
	ServerSideEncryption string   `toml:"server_side_encryption"`
	KMSKeyID             string   `toml:"kms_key_id"`
	UploadLimit          Rate     `toml:"upload_limit"`
	DownloadLimit        Rate     `toml:"download_limit"`
}

// Feed describes how a gateway reaches the sequencers and relays.
type Feed struct {
	Sequencers []string `toml:"sequencers"`
	Relays     []string `toml:"relays"`
	Secret     string   `toml:"secret"`
	feed.Tuning
}

// Sequencer configures `sitefs sequencer` and `sitefs relay`.
type Sequencer struct {
	Listen string `toml:"listen"`
	Secret string `toml:"secret"`
}

// SMB configures the file server.
type SMB struct {
	Listen          string   `toml:"listen"`
	ServerName      string   `toml:"server_name"`
	Keytab          string   `toml:"keytab"`
	DomainName      string   `toml:"domain_name"`
	DomainSID       string   `toml:"domain_sid"`
	ForestName      string   `toml:"forest_name"`
	Administrators  []string `toml:"administrators"`
	BackupOperators []string `toml:"backup_operators"`
	AllowUnsigned   bool     `toml:"allow_unsigned"`
	TraceRequests   bool     `toml:"trace_requests"`
	Shares          []Share  `toml:"shares"`
	Users           []User   `toml:"users"`
}

// Share exports a directory of the volume.
type Share struct {
	Name              string `toml:"name"`
	Path              string `toml:"path"`
	ReadOnly          bool   `toml:"read_only"`
	RequireEncryption bool   `toml:"require_encryption"`
}

// User is a local account.
type User struct {
	Name   string   `toml:"name"`
	NTHash string   `toml:"nt_hash"`
	Groups []string `toml:"groups"`
	// IsFormerUser confirms that the account belongs to the person who had its name before it was removed.
	IsFormerUser bool `toml:"is_former_user,omitempty"`
}

// Journal limits the saves that are not stored yet.
type Journal struct {
	MaxSize    Size  `toml:"max_size"`
	MaxRecords int64 `toml:"max_records"`
}

// Cache limits the stored content that a gateway keeps.
type Cache struct {
	MaxSize Size `toml:"max_size"`
}

// Index limits the memory of the namespace index.
type Index struct {
	Memory Size `toml:"memory"`
}

// Log configures the log on standard error, and the audit log.
type Log struct {
	Level  slog.Level `toml:"level"`
	Format string     `toml:"format"`
	// AuditMaxSize bounds all files of the audit log together.
	AuditMaxSize Size `toml:"audit_max_size"`
}

func newDefaultConfig() *Config {
	return &Config{
		StateDirectory: "/var/lib/sitefs",
		Store:          Store{Prefix: ".sitefs/"},
		Sequencer:      Sequencer{Listen: ":7445"},
		SMB:            SMB{Listen: ":445"},
		Pair:           defaultPair,
		Journal:        Journal{MaxSize: 100 * humanize.GiByte, MaxRecords: cache.DefaultMaxJournalRecords},
		Cache:          Cache{MaxSize: 500 * humanize.GiByte},
		Index:          Index{Memory: 256 * humanize.MiByte},
		Admin:          Admin{Listen: "127.0.0.1:7480", MaxBacklogAge: Duration(5 * time.Minute)},
		Portal:         Portal{MaxPinSize: 50 * humanize.GiByte, MaxPinDays: 14},
		Log:            Log{Format: "text", AuditMaxSize: humanize.GiByte},
	}
}
