package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/auth"
)

const minSecretLength = 16

// A site name becomes part of file names and object keys.
var sitePattern = regexp.MustCompile(`^[\pL\pN]([\pL\pM\pN ._-]{0,38}[\pL\pM\pN])?$`)

// validator collects every error, so that one run reports them all.
type validator struct{ errs []error }

func (v *validator) require(isValid bool, key string, value any, expected string) {
	if !isValid {
		v.errs = append(v.errs, fmt.Errorf("%s is %q, expected %s", key, fmt.Sprint(value), expected))
	}
}

func (v *validator) requireAddress(key, address string) {
	_, port, _ := net.SplitHostPort(address)
	_, err := strconv.ParseUint(port, 10, 16)
	v.require(err == nil, key, address, `a host and port, such as "192.0.2.1:445" or ":445"`)
}

func (v *validator) requireSecret(key, secret string) {
	if len(secret) < minSecretLength {
		v.errs = append(v.errs, fmt.Errorf("%s has %d characters, expected at least %d random ones", key, len(secret), minSecretLength))
	}
}

func (v *validator) requireMinimum(key string, size, minimum Size) {
	v.require(size >= minimum, key, size, "at least "+minimum.String())
}

func (v *validator) requireRate(key string, rate Rate) {
	if rate.invalidText != nil {
		v.require(false, key, *rate.invalidText, `a number and kbit/s, Mbit/s or Gbit/s, such as "200 Mbit/s"`)
	}
}

func (v *validator) getError() error {
	if len(v.errs) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, errors.Join(v.errs...))
}

// maxPrefixBytes keeps every key within the 1,024 bytes that S3 allows.
const maxPrefixBytes = 512

func (c *Config) validateCommon() error {
	var v validator
	store := c.Store
	v.require(store.Bucket != "" && !strings.ContainsAny(store.Bucket, "/: "), "store.bucket", store.Bucket, "the name of a versioned bucket, without s3://")
	v.require(store.Prefix != "" && store.Prefix[0] != '/' && len(store.Prefix) <= maxPrefixBytes, "store.prefix", store.Prefix,
		fmt.Sprintf(`a key prefix of at most %d bytes, such as ".sitefs/"`, maxPrefixBytes))
	for _, endpoint := range store.Endpoints {
		address, err := url.Parse(endpoint)
		isValid := err == nil && address.Host != "" && (address.Scheme == "https" || address.Scheme == "http" && store.AllowHTTP)
		v.require(isValid, "store.endpoints", endpoint, "an https:// URL, or an http:// URL with store.allow_http = true")
	}
	v.requireRate("store.upload_limit", store.UploadLimit)
	v.requireRate("store.download_limit", store.DownloadLimit)
	v.require(c.Feed.AppendsPerSecond >= 0, "feed.appends_per_second", c.Feed.AppendsPerSecond, "a positive number")
	v.require(c.Log.Level >= slog.LevelDebug && c.Log.Level <= slog.LevelError, "log.level", c.Log.Level, `"debug", "info", "warn" or "error"`)
	v.require((store.AccessKeyID == "") == (store.SecretAccessKey == ""), "store.access_key_id", store.AccessKeyID, "it and store.secret_access_key to be both set or both absent")
	if err := c.GetS3Config().Validate(); err != nil && len(v.errs) == 0 {
		v.errs = append(v.errs, fmt.Errorf("store: %w", err))
	}
	v.require(c.Log.Format == "text" || c.Log.Format == "json", "log.format", c.Log.Format, `"text" or "json"`)
	return errors.Join(v.errs...)
}

// ValidateSequencer checks the keys that only a sequencer needs.
func (c *Config) ValidateSequencer() error {
	var v validator
	v.requireAddress("sequencer.listen", c.Sequencer.Listen)
	if c.Sequencer.Secret != "" {
		v.requireSecret("sequencer.secret, which defaults to feed.secret,", c.Sequencer.Secret)
	}
	if c.Admin.SequencerListen != "" {
		c.Admin.validateListener(&v, "admin.sequencer_listen", c.Admin.SequencerListen)
	}
	return v.getError()
}

func (v *validator) requireSite(site string) {
	v.require(sitePattern.MatchString(site), "site", site, "1 to 40 letters and digits, with spaces, dots, hyphens or underscores between them")
}

// ValidateSite checks the name of an office.
func ValidateSite(site string) error {
	var v validator
	v.requireSite(site)
	return v.getError()
}

// ValidateGateway checks the keys that only a gateway needs.
func (c *Config) ValidateGateway() error {
	var v validator
	v.requireSite(c.Site)
	v.require(c.StateDirectory != "", "state_directory", c.StateDirectory, "a directory on a local disk")
	for _, address := range c.Feed.Sequencers {
		v.requireAddress("feed.sequencers", address)
	}
	for _, address := range c.Feed.Relays {
		v.requireAddress("feed.relays", address)
	}
	if c.Feed.HasServers() && c.Feed.Secret != "" {
		v.requireSecret("feed.secret", c.Feed.Secret)
	}
	v.requireMinimum("journal.max_size", c.Journal.MaxSize, humanize.MiByte)
	v.require(c.Journal.MaxRecords >= 100_000 && c.Journal.MaxRecords <= 1_000_000_000, "journal.max_records", c.Journal.MaxRecords, "100000 to 1000000000")
	v.requireMinimum("cache.max_size", c.Cache.MaxSize, humanize.MiByte)
	v.requireMinimum("index.memory", c.Index.Memory, 8*humanize.MiByte)
	c.validateAdmin(&v)
	c.validatePortal(&v)
	c.validatePair(&v)
	c.Directories.validate(&v)
	c.SMB.validate(&v)
	return v.getError()
}

func (s *SMB) validate(v *validator) {
	v.requireAddress("smb.listen", s.Listen)
	shareNames := map[string]bool{namespace.FoldName("IPC$"): true}
	for _, share := range s.Shares {
		name := namespace.FoldName(share.Name)
		v.require(namespace.ValidateName(share.Name) == nil && !shareNames[name], "smb.shares.name", share.Name, "a legal file name that no other share has")
		shareNames[name] = true
		for component := range strings.SplitSeq(share.Path, "/") {
			v.require(share.Path == "" || namespace.ValidateName(component) == nil, "smb.shares.path", share.Path, `a directory inside the volume, such as "projects/2027"`)
		}
	}
	v.require(len(s.Users) > 0 || s.Keytab != "", "smb.keytab", s.Keytab, "a keytab file (--keytab) or at least one [[smb.users]] table (--user), so that someone can log on")
	_, sidErr := security.ParseSID(s.DomainSID)
	v.require(s.DomainSID == "" || sidErr == nil && strings.Count(s.DomainSID, "-") == 6, "smb.domain_sid", s.DomainSID, "a SID such as S-1-5-21-1-2-3, without an account's last number")
	v.require(len([]rune(s.DomainName)) <= 15, "smb.domain_name", s.DomainName, "a NetBIOS name of at most 15 characters, such as CORP")
	userNames := map[string]bool{"": true}
	for _, user := range s.Users {
		name := namespace.FoldName(user.Name)
		v.require(!userNames[name], "smb.users.name", user.Name, "a nonempty name that no other user has")
		userNames[name] = true
		if hash, err := hex.DecodeString(user.NTHash); err != nil || len(hash) != 16 {
			v.errs = append(v.errs, fmt.Errorf("smb.users.nt_hash of %q has %d characters, expected the 32 hexadecimal digits that `sitefs hash-password` prints", user.Name, len(user.NTHash)))
		}
	}
	if len(v.errs) > 0 {
		return
	}
	if _, err := auth.NewAuthenticator(auth.Config{Users: s.ListLocalUsers(), Administrators: s.Administrators, BackupOperators: s.BackupOperators}); err != nil {
		v.errs = append(v.errs, fmt.Errorf("smb: %w", err))
	}
}

// ListLocalUsers converts s.Users, which must be valid.
func (s *SMB) ListLocalUsers() (users []auth.User) {
	for _, user := range s.Users {
		hash, _ := hex.DecodeString(user.NTHash)
		users = append(users, auth.User{Name: user.Name, NTHash: [16]byte(hash), Groups: user.Groups})
	}
	return users
}
