package auth

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/jcmturner/gokrb5/v8/crypto"
	"github.com/jcmturner/gokrb5/v8/iana/adtype"
	"github.com/jcmturner/gokrb5/v8/iana/keyusage"
	"github.com/jcmturner/gokrb5/v8/pac"
	"github.com/jcmturner/gokrb5/v8/types"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// PAC buffer types (MS-PAC 2.4).
const (
	pacLogonInfo       = 1
	pacServerSignature = 6
	pacKDCSignature    = 7
)

// newDomainToken builds a token from the verified PAC of a ticket.
func (a *accounts) newDomainToken(authorization types.AuthorizationData, serviceKey types.EncryptionKey) (*security.Token, error) {
	encoded, err := findPAC(authorization)
	if err != nil {
		return nil, err
	}
	logonInfo, err := verifyPAC(encoded, serviceKey)
	if err != nil {
		return nil, err
	}
	var info pac.KerbValidationInfo
	if err := info.Unmarshal(logonInfo); err != nil {
		return nil, fmt.Errorf("decode PAC logon information: %w", err)
	}
	const guestRID = 501
	if info.UserID == guestRID { // Every token counts as an authenticated user, which Guest is not.
		return nil, errors.New("guest logon is not offered")
	}
	domain, err := security.ParseSID(info.LogonDomainID.String())
	if err != nil {
		return nil, err
	}
	var groups []security.SID
	for _, text := range info.GetGroupMembershipSIDs() {
		group, err := security.ParseSID(text)
		if err != nil {
			return nil, err
		}
		// Built-in groups are local to a server: only the configuration confers them.
		if groupDomain, _ := group.Split(); groupDomain != security.BuiltinDomain {
			groups = append(groups, group)
		}
	}
	name := info.LogonDomainName.Value + `\` + info.EffectiveName.Value
	return a.newToken(name, domain.Join(info.UserID), domain.Join(info.PrimaryGroupID), groups), nil
}

// findPAC refuses a second PAC, since a client can ask the KDC to add authorization data of its own.
func findPAC(authorization types.AuthorizationData) ([]byte, error) {
	var found [][]byte
	for _, container := range authorization {
		var entries types.AuthorizationData
		if container.ADType != adtype.ADIfRelevant || entries.Unmarshal(container.ADData) != nil {
			continue
		}
		for _, entry := range entries {
			if entry.ADType == adtype.ADWin2KPAC {
				found = append(found, entry.ADData)
			}
		}
	}
	if len(found) != 1 {
		return nil, fmt.Errorf("found %d PACs, expected 1", len(found))
	}
	return found[0], nil
}

// verifyPAC checks the server signature (MS-PAC 2.8.1) and returns the logon information buffer. The
// library's own check decodes every buffer first, and fails on claims that it does not understand.
func verifyPAC(encoded []byte, serviceKey types.EncryptionKey) ([]byte, error) {
	const headerSize, entrySize, signatureTypeSize = 8, 16, 4
	if len(encoded) < headerSize || uint64(wire.Uint32(encoded, 0))*entrySize > uint64(len(encoded)-headerSize) {
		return nil, errors.New("truncated PAC")
	}
	signed := bytes.Clone(encoded)
	var logonInfo []byte
	var serverSignature pac.SignatureData
	var signatureBuffers [][]byte
	for index := range int(wire.Uint32(encoded, 0)) {
		entry := encoded[headerSize+index*entrySize:]
		buffer, ok := wire.Slice(signed, wire.Uint32(entry, 8), wire.Uint32(entry, 4))
		if !ok {
			return nil, fmt.Errorf("PAC buffer %d is out of range", index)
		}
		switch bufferType := wire.Uint32(entry, 0); {
		case bufferType == pacLogonInfo && logonInfo == nil:
			logonInfo = buffer
		case bufferType == pacServerSignature || bufferType == pacKDCSignature:
			var signature pac.SignatureData
			zeroed, err := signature.Unmarshal(buffer)
			if err != nil {
				return nil, fmt.Errorf("decode PAC signature: %w", err)
			}
			signatureBuffers = append(signatureBuffers, buffer)
			if copy(buffer, zeroed); bufferType == pacServerSignature {
				serverSignature = signature
			}
		}
	}
	algorithm, err := crypto.GetChksumEtype(int32(serverSignature.SignatureType))
	isSignatureValid := func() bool {
		return err == nil && algorithm.VerifyChecksum(serviceKey.KeyValue, signed, serverSignature.Signature, keyusage.KERB_NON_KERB_CKSUM_SALT)
	}
	if isSignatureValid() {
		return logonInfo, nil
	}
	// A read-only domain controller appends an RODCIdentifier to a signature. MS-PAC zeroes only the
	// Signature field before signing, and Samba zeroes the identifier too.
	for _, buffer := range signatureBuffers {
		clear(buffer[signatureTypeSize:])
	}
	if isSignatureValid() {
		return logonInfo, nil
	}
	return nil, errors.New("the PAC's server signature does not match")
}
