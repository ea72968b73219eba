package auth

import (
	"crypto/subtle"
	"fmt"
	"strings"
)

// maxUserNameBytes bounds the memory of one entry of the logon throttle.
const maxUserNameBytes = 256

// VerifyPassword authenticates a local user who has sent their password from the host address. As with NTLM, a domain
// in name is ignored, and Config.MaxFailedLogons applies.
func (a *Authenticator) VerifyPassword(address, name, password string) (*Result, error) {
	name, _, _ = strings.Cut(strings.ToLower(name[strings.LastIndexByte(name, '\\')+1:]), "@")
	name = strings.Clone(name[:min(len(name), maxUserNameBytes)])
	user, exists := a.accounts.users[name]
	hash := HashPassword(password)
	err := a.throttle.attemptLogon(a.now(), address, name, func() error {
		if subtle.ConstantTimeCompare(hash[:], user.ntHash[:]) != 1 || !exists {
			return fmt.Errorf("%w: unknown user or wrong password", ErrLogonFailed)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("user %q: %w", name, err)
	}
	return &Result{Token: user.token, Mechanism: "password"}, nil
}
