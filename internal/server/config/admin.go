package config

import (
	"errors"
	"net"
	"net/url"
	"time"

	"github.com/dustin/go-humanize"
)

// Admin configures the status API, the metrics, the dashboard and the alerts.
type Admin struct {
	Listen string `toml:"listen"`
	// SequencerListen serves a sequencer's health check and metrics. Empty turns them off.
	SequencerListen string   `toml:"sequencer_listen"`
	CertificateFile string   `toml:"certificate_file"`
	KeyFile         string   `toml:"key_file"`
	AllowHTTP       bool     `toml:"allow_http"`
	WebhookURL      string   `toml:"webhook_url"`
	MaxBacklogAge   Duration `toml:"max_backlog_age"`
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (a *Admin) validateListener(v *validator, key, address string) {
	v.requireAddress(key, address)
	host, _, err := net.SplitHostPort(address)
	v.require(err != nil || isLoopback(host) || a.CertificateFile != "" || a.AllowHTTP, key, address,
		"a loopback address, since the token would cross the network unencrypted; set admin.certificate_file and admin.key_file, or admin.allow_http = true")
	v.require((a.CertificateFile == "") == (a.KeyFile == ""), "admin.key_file", a.KeyFile, "it and admin.certificate_file to be both set or both absent")
}

func (c *Config) validateAdmin(v *validator) {
	a := &c.Admin
	a.validateListener(v, "admin.listen", a.Listen)
	v.require(a.MaxBacklogAge >= Duration(time.Second), "admin.max_backlog_age", a.MaxBacklogAge, `a duration of at least "1s", with quotes and a unit`)
	v.requireMinimum("log.audit_max_size", c.Log.AuditMaxSize, 10*humanize.MiByte)
	address, err := url.Parse(a.WebhookURL)
	isValid := err == nil && address.Host != "" && (address.Scheme == "https" || address.Scheme == "http" && (a.AllowHTTP || isLoopback(address.Hostname())))
	if a.WebhookURL != "" && !isValid { // The URL is not shown, since it usually holds a secret.
		v.errs = append(v.errs, errors.New("admin.webhook_url is invalid, expected an https:// URL, or an http:// URL with admin.allow_http = true"))
	}
}
