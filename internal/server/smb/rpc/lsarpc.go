package rpc

import (
	"slices"
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

const (
	policyHandleSize = 20
	maxLookupCount   = 1000
)

var lsaEndpoint = endpoint{
	name: "lsarpc",
	uuid: "\x78\x57\x34\x12\x34\x12\xcd\xab\xef\x00\x01\x23\x45\x67\x89\xab",
	operations: map[uint16]operation{
		0: closePolicy, 6: openPolicy, 44: openPolicy, 130: openPolicy3, 7: queryPolicy, 46: queryPolicy, 45: getUserName,
		15: newSIDLookup(1), 57: newSIDLookup(2), 14: newNameLookup(1), 58: newNameLookup(2), 68: newNameLookup(3),
	},
}

func closePolicy(_ *Pipe, _ *decoder, output *encoder) { output.writeUint32(0, 0, 0, 0, 0, 0) }

// openPolicy returns a constant handle: it carries no state, since any user may do every lookup.
func openPolicy(_ *Pipe, _ *decoder, output *encoder) { output.writeUint32(0, 1, 0, 0, 0, 0) }

func openPolicy3(pipe *Pipe, input *decoder, output *encoder) {
	output.writeUint32(1, 1, 1, 0) // Version 1 of the revision information: revision 1, no features.
	openPolicy(pipe, input, output)
}

// describeCaller returns the account of the pipe's user.
func (p *Pipe) describeCaller() security.Account {
	domain, name, isDomainUser := strings.Cut(p.token.Name, `\`)
	if !isDomainUser {
		domain, name = p.service.config.ServerName, p.token.Name
	}
	return security.Account{Domain: domain, Name: name, SID: p.token.User, Kind: security.AccountUser}
}

// getUserName is LsarGetUserName, with which macOS learns who it is on the server.
func getUserName(pipe *Pipe, input *decoder, output *encoder) {
	input.skipOptionalString()
	if hasUserName := input.readUint32() != 0; hasUserName {
		input.readUint32() // Lengths.
		input.skipOptionalString()
	}
	caller := pipe.describeCaller()
	output.writePointerParameter(func() { output.writeCountedString(caller.Name) })
	if expectsDomain := input.readUint32() != 0; expectsDomain {
		output.writePointerParameter(func() { output.writePointer(func() { output.writeCountedString(caller.Domain) }) })
	} else {
		output.writeUint32(0)
	}
	output.writeUint32(0)
}

// findAccount searches the well-known and local accounts, and the caller's own.
func (p *Pipe) findAccount(matches func(security.Account) bool) security.Account {
	if index := slices.IndexFunc(p.service.accounts, matches); index >= 0 {
		return p.service.accounts[index]
	}
	if caller := p.describeCaller(); matches(caller) {
		return caller
	}
	return security.Account{Kind: security.AccountUnknown}
}

// newSIDLookup returns LsarLookupSids or LsarLookupSids2.
func newSIDLookup(version int) operation {
	return func(pipe *Pipe, input *decoder, output *encoder) {
		input.readBytes(policyHandleSize)
		accounts := make([]security.Account, input.readCount(maxLookupCount))
		if hasArray := input.readUint32() != 0; hasArray {
			input.readBytes(4 + 4*uint64(len(accounts))) // The array's size and pointers.
		}
		for index := range accounts {
			sid := input.readSID()
			accounts[index] = pipe.findAccount(func(account security.Account) bool { return account.SID == sid })
		}
		writeLookupResult(output, accounts, version, func(account security.Account) { output.writeCountedString(account.Name) })
	}
}

// newNameLookup returns LsarLookupNames, LsarLookupNames2 or LsarLookupNames3.
func newNameLookup(version int) operation {
	return func(pipe *Pipe, input *decoder, output *encoder) {
		const countedStringSize = 8
		input.readBytes(policyHandleSize + 4)
		accounts := make([]security.Account, input.readCount(maxLookupCount))
		headers := input.readBytes(countedStringSize * uint64(len(accounts)))
		for index := range len(headers) / countedStringSize {
			var name string
			if hasText := wire.Uint32(headers, countedStringSize*index+4) != 0; hasText {
				name = input.readString()
			}
			accounts[index] = pipe.findAccount(func(account security.Account) bool {
				return strings.EqualFold(name, account.Name) || strings.EqualFold(name, account.Domain+`\`+account.Name)
			})
		}
		writeLookupResult(output, accounts, version, func(account security.Account) {
			if _, relativeID := account.SID.Split(); version < 3 {
				output.writeUint32(relativeID)
			} else {
				output.writeSID(account.SID)
			}
		})
	}
}

// writeLookupResult writes the referenced domains, the translations, the mapped count and the status.
func writeLookupResult(output *encoder, accounts []security.Account, version int, writeTranslation func(security.Account)) {
	var domains []security.Account
	domainIndexes, mappedCount := make([]int, len(accounts)), 0
	for index, account := range accounts {
		if domainIndexes[index] = -1; account.Kind == security.AccountUnknown {
			continue
		}
		mappedCount++
		domain := security.Account{Name: account.Domain}
		domain.SID, _ = account.SID.Split()
		if domainIndexes[index] = slices.Index(domains, domain); domainIndexes[index] < 0 {
			domainIndexes[index], domains = len(domains), append(domains, domain)
		}
	}
	output.writePointerParameter(func() {
		output.writeArray(len(domains), func(index int) {
			output.writeCountedString(domains[index].Name)
			output.writeSID(domains[index].SID)
		})
		output.writeUint32(uint32(len(domains)))
	})
	output.writeParameter(func() {
		output.writeArray(len(accounts), func(index int) {
			output.writeUint32(uint32(accounts[index].Kind))
			writeTranslation(accounts[index])
			if output.writeUint32(uint32(domainIndexes[index])); version > 1 {
				output.writeUint32(0) // Flags.
			}
		})
	})
	status := wire.StatusSomeNotMapped
	switch mappedCount {
	case len(accounts):
		status = wire.StatusSuccess
	case 0:
		status = wire.StatusNoneMapped
	}
	output.writeUint32(uint32(mappedCount), uint32(status))
}
