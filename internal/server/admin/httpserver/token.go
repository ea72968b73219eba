package httpserver

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"sitefs/internal/server/admin/api"
)

const minTokenLength = 16

type token string

func (t token) matches(candidate string) bool {
	return subtle.ConstantTimeCompare([]byte(t), []byte(candidate)) == 1
}

// loadToken reads a token file. If that is missing or too short, it writes a random token.
func loadToken(config Config, name string) (token, error) {
	path := filepath.Join(config.TokenDirectory, name)
	text, err := api.ReadToken(path)
	isTooShort := err == nil && len(text) < minTokenLength
	if isTooShort {
		config.Logger.Error("replacing a token that is too short", "path", path, "length", len(text), "min_length", minTokenLength)
	}
	if isTooShort || errors.Is(err, fs.ErrNotExist) {
		if text, err = rand.Text(), os.MkdirAll(config.TokenDirectory, 0o700); err == nil {
			err = renameio.WriteFile(path, []byte(text+"\n"), 0o600)
		}
	}
	return token(text), err
}

func requireToken(next http.Handler, accepted ...token) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		scheme, candidate, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") || !slices.ContainsFunc(accepted, func(t token) bool { return t.matches(candidate) }) {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			WriteError(writer, api.Errorf(http.StatusUnauthorized, "the bearer token is missing or is not the content of %s", api.AdminTokenFileName))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
