package auth

import (
	"cmp"
	"strings"

	"sitefs/internal/filesystem/security"
)

// GetDomain returns the domain of the keytab, or the zero value without one. A field of Config.Domain
// overrides what the keytab and the tickets say.
func (a *Authenticator) GetDomain() security.Domain {
	s := a.kerberos
	if s == nil {
		return security.Domain{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	dnsName := strings.ToLower(s.realm)
	return security.Domain{
		Name:       cmp.Or(s.configuredDomain.Name, s.observedDomain.Name, DeriveNetBIOSName(s.realm)),
		SID:        cmp.Or(s.configuredDomain.SID, s.observedDomain.SID),
		DNSName:    dnsName,
		ForestName: cmp.Or(s.configuredDomain.ForestName, dnsName),
	}
}

// observeDomain takes the domain's NetBIOS name and SID, which a keytab lacks, from the verified token
// of one of its users. A user of a trusted domain has another clientRealm.
func (s *kerberosService) observeDomain(clientRealm string, token *security.Token) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if strings.EqualFold(clientRealm, s.realm) {
		s.observedDomain.Name, _, _ = strings.Cut(token.Name, `\`)
		s.observedDomain.SID, _ = token.User.Split()
	}
}
