package gateway

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"sitefs/internal/server/smb/auth"
)

// A local user's SID derives from the name, so a new account with a removed user's name would have that user's access.

const localUsersFileName = "local-users.json"

// localUserRecord is what a gateway remembers of a name that its configuration has had.
type localUserRecord struct {
	PasswordDigest []byte `json:"password_digest"`
	IsRemoved      bool   `json:"is_removed"`
}

// recordLocalUsers updates the record of the configured users, and returns those who have a removed user's name. A full disk must
// not keep the share closed.
func (g *gateway) recordLocalUsers() (refusedNames []string) {
	path, records := filepath.Join(g.configuration.StateDirectory, localUsersFileName), map[string]localUserRecord{}
	stored, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(stored, &records)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		g.logger.Error("cannot read the names of removed users", "error", err)
	}
	updated := map[string]localUserRecord{}
	for name, known := range records {
		updated[name] = localUserRecord{known.PasswordDigest, true}
	}
	for _, user := range g.configuration.SMB.Users {
		name := strings.ToLower(user.Name)
		digest := sha256.Sum256([]byte(name + "\x00" + strings.ToLower(user.NTHash)))
		if known := records[name]; known.IsRemoved && !bytes.Equal(known.PasswordDigest, digest[:]) && !user.IsFormerUser {
			g.logger.Error("logons are refused, because a removed user had this name and would pass on their access: choose another name, or set is_former_user", "user", user.Name)
			refusedNames = append(refusedNames, user.Name)
		} else {
			updated[name] = localUserRecord{PasswordDigest: digest[:]}
		}
	}
	encoded, err := json.Marshal(updated)
	if err == nil && len(updated) > 0 && !bytes.Equal(encoded, stored) {
		err = renameio.WriteFile(path, encoded, 0o600)
	}
	if err != nil {
		g.logger.Error("cannot record the names of local users", "error", err)
	}
	return refusedNames
}

// listAdmittedUsers returns the local users. A refused one has a random password, since other settings may name it.
func (g *gateway) listAdmittedUsers() []auth.User {
	users, refusedNames := g.configuration.SMB.ListLocalUsers(), g.recordLocalUsers()
	for index := range users {
		if slices.Contains(refusedNames, users[index].Name) {
			rand.Read(users[index].NTHash[:])
		}
	}
	return users
}
