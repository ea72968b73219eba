package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const validFile = `site = "São Paulo"
state_directory = "state"
[store]
bucket = "firm"
upload_limit = "200 Mbit/s"
[cache]
max_size = "1.5 TB"
[[smb.shares]]
name = "Projects"
path = '\projects\2027\'
[[smb.users]]
name = "ana"
nt_hash = "8846f7eaee8fb117ad06bdd830b7586c"
`

func loadGateway(t *testing.T, text string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "sitefs.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	config, err := Load(path)
	if err != nil {
		return nil, err
	}
	require.Equal(t, filepath.Join(filepath.Dir(path), "state"), config.StateDirectory)
	return config, config.ValidateGateway()
}

func TestLoadAcceptsWindowsEncodings(t *testing.T) {
	crlf := strings.ReplaceAll(validFile, "\n", "\r\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	require.NoError(t, err)
	for _, text := range []string{validFile, "\ufeff" + crlf, utf16} {
		config, err := loadGateway(t, text)
		require.NoError(t, err)
		require.Equal(t, "São Paulo", config.Site)
		require.EqualValues(t, 1_500_000_000_000, config.Cache.MaxSize)
		require.EqualValues(t, 25_000_000, config.Store.UploadLimit.BytesPerSecond)
		require.Equal(t, "projects/2027", config.SMB.Shares[0].Path)
	}
}

func TestErrorsNameKeyAndValue(t *testing.T) {
	const mailSettings = "[portal.email]\nserver = 'smtp.example.com:587'\nfrom = 'sitefs@example.com'\n"
	for _, test := range []struct {
		original, replacement string
		expected              []string
	}{
		{"max_size", "maxsize", []string{"line 7", `unknown key "cache.maxsize"`}},
		{"1.5 TB", "1,5 TB", []string{"cache.max_size", `"1,5 TB"`, "500 GiB"}},
		{"[cache]", "[admin]\nmax_backlog_age = 300\n[cache]", []string{"admin.max_backlog_age", "300", "unit"}},
		{"1.5 TB", "3", []string{"cache.max_size", "at least 1.0 MiB"}},
		{"200 Mbit/s", "200 MBps", []string{"store.upload_limit", "200 MBps"}},
		{`"200 Mbit/s"`, "100", []string{"store.upload_limit", "100"}},
		{"200 Mbit/s", "200 MBPS ", []string{"store.upload_limit", "MBPS"}},
		{"[cache]", "[feed]\nappends_per_second = -1\n[log]\nlevel = 99\n[cache]", []string{"feed.appends_per_second", "log.level"}},
		{"[cache]", "[smb]\nadministrators = ['nobody']\n[cache]", []string{"administrators", "nobody"}},
		{"São Paulo", "a/b", []string{`site is "a/b"`}},
		{`"firm"`, `"s3://firm"`, []string{"store.bucket", "s3://firm"}},
		{`"firm"`, "\"firm\"\nendpoints = [\"http://127.0.0.1:9\"]", []string{"store.endpoints", "allow_http"}},
		{`"firm"`, `"firm"` + "\nprefix = '" + strings.Repeat("p", 1000) + "'", []string{"store.prefix", "at most 512 bytes"}},
		{`\2027\`, `\..\`, []string{"smb.shares.path"}},
		{"[cache]", "[smb]\ndomain_sid = 'S-1-5-21-1-2-3-500'\n[cache]", []string{"smb.domain_sid", "3-500"}},
		{"[cache]", "[smb]\ndomain_name = 'corp.example.com'\n[cache]", []string{"smb.domain_name", "NetBIOS"}},
		{"[cache]", mailSettings + "domain = 'example.com '\n[cache]", []string{"portal.email.domain", `"example.com "`}},
		{"[cache]", mailSettings + `addresses = {"CORP\bob" = 'bob@example.com'}` + "\n[cache]", []string{"portal.email.addresses", "single quotes"}},
		{"Projects", "ipc$", []string{"smb.shares.name"}},
	} {
		_, err := loadGateway(t, strings.Replace(validFile, test.original, test.replacement, 1))
		require.ErrorIs(t, err, ErrInvalid, test.replacement)
		for _, expected := range test.expected {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestErrorsOmitSecrets(t *testing.T) {
	_, err := loadGateway(t, strings.Replace(validFile, "8846f7eaee8fb117ad06bdd830b7586c", "plain-password", 1))
	require.ErrorContains(t, err, "nt_hash")
	require.NotContains(t, err.Error(), "plain-password")
}
