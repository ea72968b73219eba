// Package portaltest configures the portal of a test cluster's gateways, and is its client.
package portaltest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

var (
	addressPattern = regexp.MustCompile(`msg="serving the portal".* address=(\S+)`)
	tagPattern     = regexp.MustCompile(`<[^>]*>`)
)

// Certificate is a self-signed certificate for 127.0.0.1.
type Certificate struct {
	// Path holds the certificate and its key.
	Path  string
	roots *x509.CertPool
}

// NewCertificate writes a Certificate to a temporary directory.
func NewCertificate(t testing.TB) Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	certificate := Certificate{Path: filepath.Join(t.TempDir(), "portal.pem"), roots: x509.NewCertPool()}
	require.True(t, certificate.roots.AppendCertsFromPEM(text))
	require.NoError(t, os.WriteFile(certificate.Path, text, 0o600))
	return certificate
}

// FormatConfig returns an element of cluster.Options.GatewayConfig that serves the portal on a free port.
func (c Certificate) FormatConfig() string {
	return fmt.Sprintf("[portal]\nlisten = '127.0.0.1:0'\ncertificate_file = %[1]q\nkey_file = %[1]q", c.Path)
}

// FindURL returns the address of the portal that the gateway of site has logged last, or "".
func FindURL(site cluster.Site) string {
	log, _ := os.ReadFile(filepath.Join(filepath.Dir(site.ConfigFile), "log"))
	matches := addressPattern.FindAllSubmatch(log, -1)
	if len(matches) == 0 {
		return ""
	}
	return "https://" + string(matches[len(matches)-1][1])
}

// Client keeps cookies and follows redirects, as a browser does.
type Client struct {
	t       testing.TB
	baseURL string
	http    *http.Client
	// CSRFToken is that of the last page that had one.
	CSRFToken string
}

// Page is a response.
type Page struct {
	Status int
	Header http.Header
	Body   string
}

// NewClient returns a client of the portal of site, which is not logged on.
func (c Certificate) NewClient(t testing.TB, site cluster.Site) *Client {
	require.Eventually(t, func() bool { return FindURL(site) != "" }, time.Minute, 20*time.Millisecond)
	jar, _ := cookiejar.New(nil) // It fails only for invalid options.
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.roots}}
	t.Cleanup(transport.CloseIdleConnections)
	return &Client{t: t, baseURL: FindURL(site), http: &http.Client{Jar: jar, Transport: transport}}
}

// Send makes one request. fields are the name-value pairs of its query or form.
func (c *Client) Send(method, path string, header http.Header, fields ...string) Page {
	c.t.Helper()
	values := url.Values{}
	for index := 0; index < len(fields); index += 2 {
		values.Add(fields[index], fields[index+1])
	}
	body := values.Encode()
	if method == http.MethodGet && len(fields) > 0 {
		path, body = path+"?"+body, ""
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.baseURL+path, strings.NewReader(body))
	require.NoError(c.t, err)
	for name, headerValues := range header {
		request.Header[name] = headerValues
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := c.http.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	page := Page{response.StatusCode, response.Header, string(content)}
	if tokens := page.ListValues("csrf"); len(tokens) > 0 {
		c.CSRFToken = tokens[0]
	}
	return page
}

// Get is Send for a page or a download.
func (c *Client) Get(path string, fields ...string) Page {
	c.t.Helper()
	return c.Send(http.MethodGet, path, nil, fields...)
}

// Post is Send for a form, to which it adds CSRFToken.
func (c *Client) Post(path string, fields ...string) Page {
	c.t.Helper()
	return c.Send(http.MethodPost, path, nil, append(fields, "csrf", c.CSRFToken)...)
}

// GetText returns the text of the page, with single spaces.
func (p Page) GetText() string {
	return strings.Join(strings.Fields(html.UnescapeString(tagPattern.ReplaceAllString(p.Body, " "))), " ")
}

// ListValues returns the values of the form fields and buttons that have name.
func (p Page) ListValues(name string) (values []string) {
	for _, match := range regexp.MustCompile(`name="`+name+`" value="([^"]*)"`).FindAllStringSubmatch(p.Body, -1) {
		values = append(values, html.UnescapeString(match[1]))
	}
	return values
}

// ListDownloads returns the targets of the page's download links.
func (p Page) ListDownloads() (targets []string) {
	for _, match := range regexp.MustCompile(`href="(/download[^"]*)"`).FindAllStringSubmatch(p.Body, -1) {
		targets = append(targets, html.UnescapeString(match[1]))
	}
	return targets
}
