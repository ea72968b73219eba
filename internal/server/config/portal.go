package config

import (
	"errors"
	"net/mail"
	"net/url"
	"strings"
	"unicode"
)

// Portal configures the page for staff, and the messages to the authors of a conflict.
type Portal struct {
	// Listen may be empty, which turns the page off.
	Listen          string `toml:"listen"`
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
	Keytab          string `toml:"keytab"`
	MaxPinSize      Size   `toml:"max_pin_size"`
	MaxPinDays      int    `toml:"max_pin_days"`
	// URL is the link in messages.
	URL        string `toml:"url"`
	WebhookURL string `toml:"webhook_url"`
	Email      Email  `toml:"email"`
}

// Email describes the mail server. An empty Server turns email off.
type Email struct {
	Server   string `toml:"server"`
	User     string `toml:"user"`
	Password string `toml:"password"`
	From     string `toml:"from"`
	// Addresses maps account names to addresses. Any other account has its name, without a domain, at Domain.
	Domain    string            `toml:"domain"`
	Addresses map[string]string `toml:"addresses"`
}

func (c *Config) validatePortal(v *validator) {
	p := &c.Portal
	if p.Listen != "" {
		v.requireAddress("portal.listen", p.Listen)
		v.require(p.CertificateFile != "", "portal.certificate_file", p.CertificateFile, "a PEM file, since the portal speaks only HTTPS")
		v.require(p.KeyFile != "", "portal.key_file", p.KeyFile, "the PEM file with the certificate's key")
		v.require(p.Keytab != "" || len(c.SMB.Users) > 0, "portal.keytab", p.Keytab, "a keytab file or at least one [[smb.users]] table, so that someone can log on")
		v.require(p.Keytab == "" || p.Keytab != c.SMB.Keytab, "portal.keytab", p.Keytab, "the keytab of another account than smb.keytab, so that an SMB logon cannot be relayed to the portal")
	}
	v.require(p.MaxPinDays >= 1 && p.MaxPinDays <= 365, "portal.max_pin_days", p.MaxPinDays, "1 to 365")
	address, err := url.Parse(p.URL)
	v.require(p.URL == "" || err == nil && address.Scheme == "https" && address.Host != "", "portal.url", p.URL, "an https:// URL")
	address, err = url.Parse(p.WebhookURL)
	isValid := err == nil && address.Host != "" && (address.Scheme == "https" || address.Scheme == "http" && isLoopback(address.Hostname()))
	if p.WebhookURL != "" && !isValid { // The URL is not shown, since it usually holds a secret.
		v.errs = append(v.errs, errors.New("portal.webhook_url is invalid, expected an https:// URL"))
	}
	if p.Email.Server != "" {
		p.Email.validate(v)
	}
}

func (e *Email) validate(v *validator) {
	requireMailbox := func(key, value, address string) {
		_, err := mail.ParseAddress(address)
		v.require(err == nil, key, value, `what makes an address such as "alice@example.com"`)
	}
	v.requireAddress("portal.email.server", e.Server)
	requireMailbox("portal.email.from", e.From, e.From)
	if e.Domain != "" || len(e.Addresses) == 0 {
		parsed, err := mail.ParseAddress("user@" + e.Domain)
		v.require(err == nil && parsed.Address == "user@"+e.Domain, "portal.email.domain", e.Domain, `only the part of an address after "@", such as "example.com"`)
	}
	for user, address := range e.Addresses {
		v.require(user == strings.TrimSpace(user) && !strings.ContainsFunc(user, unicode.IsControl), "portal.email.addresses", user,
			`a user name without control characters or surrounding spaces. Put one with a backslash in single quotes, as 'CORP\bob'`)
		requireMailbox("portal.email.addresses", address, address)
	}
	v.require((e.User == "") == (e.Password == ""), "portal.email.user", e.User, "it and portal.email.password to be both set or both absent")
}
