package httpserver

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
)

// writeCertificate returns a file with a new key and its self-signed certificate.
func writeCertificate(t *testing.T) string {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "admin.pem")
	data := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestClientAcceptsOnlyTheConfiguredCertificate(t *testing.T) {
	directory, certificate := t.TempDir(), writeCertificate(t)
	server, err := Listen(Config{Listen: "127.0.0.1:0", CertificateFile: certificate, KeyFile: certificate, TokenDirectory: directory, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	HandleEndpoint(server, api.GetPathStatus, func(_ context.Context, request api.PathRequest) (api.PathStatus, error) {
		return api.PathStatus{Path: request.Path}, nil
	})
	go func() { _ = server.Run(t.Context()) }()
	const path = "a&b=c;d/#%+ é?"
	callServer := func(certificateFile string) (api.PathStatus, error) {
		client, err := api.NewClient(server.Address(), filepath.Join(directory, api.AdminTokenFileName), certificateFile)
		require.NoError(t, err)
		return api.GetPathStatus.Call(t.Context(), client, api.PathRequest{Path: path})
	}
	status, err := callServer(certificate)
	require.NoError(t, err)
	require.Equal(t, path, status.Path)
	_, err = callServer(writeCertificate(t))
	require.ErrorContains(t, err, "is not the one in")
}

func TestAnEmptyTokenFileIsReplaced(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, api.AdminTokenFileName), nil, 0o600))
	loaded, err := loadToken(Config{TokenDirectory: directory, Logger: slog.New(slog.DiscardHandler)}, api.AdminTokenFileName)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(loaded), minTokenLength)
}
