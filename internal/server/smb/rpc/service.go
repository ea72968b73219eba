// Package rpc serves the DCE/RPC named pipes that file clients use: srvsvc to list shares (MS-SRVS),
// lsarpc to translate between names and SIDs (MS-LSAT), and lsarpc and wkssvc to name the server's
// domain (MS-LSAD, MS-DSSP, MS-WKST). Every operation is a read.
package rpc

import (
	"fmt"
	"strings"

	"sitefs/internal/filesystem/security"
)

// Share is an entry of the share list.
type Share struct {
	Name, Comment string
	IsPipe        bool
}

// Config configures a Service.
type Config struct {
	// ServerName is the NetBIOS name, which is also the domain name of the local accounts.
	ServerName string
	Shares     []Share
	// Accounts lists the local users and groups.
	Accounts []security.Account
	// GetDomain returns the domain of the server, or the zero value if it is stand-alone.
	GetDomain func() security.Domain
	// CountUnknown is called with a description of each unknown pipe, operation or level.
	CountUnknown func(key string)
}

// Service holds what the pipes report. It is immutable.
type Service struct {
	config   Config
	accounts []security.Account
}

// operation decodes its parameters from input and encodes its results to output.
type operation func(pipe *Pipe, input *decoder, output *encoder)

// endpoint is an RPC interface and the name of its pipe, which it may share with others.
type endpoint struct {
	name       string
	uuid       string // In wire byte order.
	operations map[uint16]operation
}

var endpoints = []*endpoint{&serverEndpoint, &lsaEndpoint, &roleEndpoint, &workstationEndpoint}

// NewService returns a Service.
func NewService(config Config) *Service {
	service := &Service{config: config, accounts: security.ListWellKnownAccounts()}
	for _, account := range config.Accounts {
		account.Domain = config.ServerName
		service.accounts = append(service.accounts, account)
	}
	return service
}

// OpenPipe opens the named pipe for the user of token. It returns nil if there is no such pipe.
func (s *Service) OpenPipe(name string, token *security.Token) *Pipe {
	name = strings.ToLower(strings.TrimPrefix(name, `\`))
	for _, candidate := range endpoints {
		if candidate.name == name {
			return &Pipe{service: s, name: candidate.name, contexts: map[uint16]*endpoint{}, token: token, fragmentSize: maxFragmentSize}
		}
	}
	s.config.CountUnknown(fmt.Sprintf("pipe %.32q", name))
	return nil
}
