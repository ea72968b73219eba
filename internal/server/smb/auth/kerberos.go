package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/jcmturner/gofork/encoding/asn1"
	"github.com/jcmturner/gokrb5/v8/asn1tools"
	"github.com/jcmturner/gokrb5/v8/crypto"
	"github.com/jcmturner/gokrb5/v8/gssapi"
	"github.com/jcmturner/gokrb5/v8/iana"
	"github.com/jcmturner/gokrb5/v8/iana/asnAppTag"
	"github.com/jcmturner/gokrb5/v8/iana/flags"
	"github.com/jcmturner/gokrb5/v8/iana/keyusage"
	"github.com/jcmturner/gokrb5/v8/iana/msgtype"
	"github.com/jcmturner/gokrb5/v8/keytab"
	"github.com/jcmturner/gokrb5/v8/messages"
	"github.com/jcmturner/gokrb5/v8/types"
	"golang.org/x/crypto/cryptobyte"

	"sitefs/internal/filesystem/security"
)

const (
	maxClockSkew = 5 * time.Minute
	// Token identifiers of RFC 4121 4.1.
	tokenAPRequest = 0x0100
	tokenAPReply   = 0x0200
)

// kerberosService holds the service keys and the replay cache.
type kerberosService struct {
	keytabPath       string
	configuredDomain security.Domain
	// minAuthenticatorTime excludes the authenticators that only an earlier replay cache can have held.
	minAuthenticatorTime time.Time

	mu             sync.Mutex
	keytabTime     time.Time
	keys           []types.EncryptionKey
	realm          string
	observedDomain security.Domain
	// An authenticator is acceptable for 2*maxClockSkew, and stays in one of two generations for at
	// least that long.
	seen      [2]map[[sha256.Size]byte]bool
	rotatedAt time.Time
}

// loadKeys returns the keys of the keytab, which it reads again if the file changed.
func (s *kerberosService) loadKeys() ([]types.EncryptionKey, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	info, err := os.Stat(s.keytabPath)
	if err != nil {
		return nil, fmt.Errorf("read keytab: %w", err)
	}
	if s.keys != nil && info.ModTime().Equal(s.keytabTime) {
		return s.keys, nil
	}
	content, err := os.ReadFile(s.keytabPath)
	if err != nil {
		return nil, fmt.Errorf("read keytab: %w", err)
	}
	table := keytab.New()
	if table.Unmarshal(content) != nil || len(table.Entries) == 0 { // The library's error quotes key bytes.
		return nil, fmt.Errorf("%q is not a keytab with at least one key", s.keytabPath)
	}
	s.keys, s.keytabTime = nil, info.ModTime()
	s.realm = table.Entries[0].Principal.Realm
	for _, entry := range table.Entries {
		s.keys = append(s.keys, entry.Key)
	}
	return s.keys, nil
}

// recordAuthenticator reports false if the authenticator was presented before.
func (s *kerberosService) recordAuthenticator(now time.Time, ciphertext []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.rotatedAt) > 2*maxClockSkew {
		s.seen[1], s.seen[0], s.rotatedAt = s.seen[0], map[[sha256.Size]byte]bool{}, now
	}
	digest := sha256.Sum256(ciphertext)
	isNew := !s.seen[0][digest] && !s.seen[1][digest]
	s.seen[0][digest] = true
	return isNew
}

// decryptTicket tries every key of the ticket's encryption type. The service name is unauthenticated
// and clients vary its spelling, while all names of an Active Directory account share one key.
func (s *kerberosService) decryptTicket(ticket *messages.Ticket) (types.EncryptionKey, error) {
	keys, err := s.loadKeys()
	if err != nil {
		return types.EncryptionKey{}, err
	}
	for _, key := range keys {
		if key.KeyType == ticket.EncPart.EType && ticket.Decrypt(key) == nil {
			return key, nil
		}
	}
	return types.EncryptionKey{}, fmt.Errorf("no key in the keytab decrypts the ticket for %.256q (encryption type %d, key version %d)",
		ticket.SName.PrincipalNameString(), ticket.EncPart.EType, ticket.EncPart.KVNO)
}

// kerberosContext is the acceptor of RFC 4121.
type kerberosContext struct {
	authenticator  *Authenticator
	key            types.EncryptionKey
	micFlags       byte
	sequenceNumber int64
}

func (c *kerberosContext) accept(input []byte) (output []byte, result *Result, err error) {
	defer func() {
		// gokrb5 slices ciphertexts and indexes names without checking their lengths.
		if cause := recover(); cause != nil {
			output, result, err = nil, nil, fmt.Errorf("%w: Kerberos AP-REQ: %v", ErrMalformed, cause)
		}
	}()
	var request messages.APReq
	var tokenID uint16
	if _, body, ok := parseInitialToken(input); !ok || !body.ReadUint16(&tokenID) || tokenID != tokenAPRequest || request.Unmarshal(body) != nil {
		return nil, nil, fmt.Errorf("%w: expected a Kerberos AP-REQ", ErrMalformed)
	}
	if result, err = c.verifyRequest(&request); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrLogonFailed, err)
	}
	c.key, c.sequenceNumber = request.Ticket.DecryptedEncPart.Key, request.Authenticator.SeqNumber
	if len(request.Authenticator.SubKey.KeyValue) > 0 {
		c.key = request.Authenticator.SubKey
	}
	if types.IsFlagSet(&request.APOptions, flags.APOptionMutualRequired) {
		if output, err = c.buildReply(&request); err != nil {
			return nil, nil, fmt.Errorf("%w: build AP-REP: %w", ErrLogonFailed, err)
		}
	}
	result.SessionKey = c.key.KeyValue
	return output, result, nil
}

func (c *kerberosContext) verifyRequest(request *messages.APReq) (*Result, error) {
	service, now := c.authenticator.kerberos, c.authenticator.now()
	serviceKey, err := service.decryptTicket(&request.Ticket)
	if err != nil {
		return nil, err
	}
	ticket, proof := &request.Ticket.DecryptedEncPart, &request.Authenticator
	if err := request.DecryptAuthenticator(ticket.Key); err != nil {
		return nil, err
	}
	client, expiresAt := ticket.CName.PrincipalNameString(), ticket.EndTime.Add(maxClockSkew)
	switch skew := now.Sub(proof.CTime).Abs(); {
	case !proof.CName.Equal(ticket.CName) || proof.CRealm != ticket.CRealm:
		return nil, fmt.Errorf("the authenticator does not name the ticket's client %q", client)
	case skew > maxClockSkew:
		return nil, fmt.Errorf("the clock of client %q differs by %s, maximum is %s", client, skew, maxClockSkew)
	case types.IsFlagSet(&ticket.Flags, flags.Invalid) || ticket.StartTime.After(now.Add(maxClockSkew)) || now.After(expiresAt):
		return nil, fmt.Errorf("the ticket of %q is not valid now (start %s, end %s)", client, ticket.StartTime, ticket.EndTime)
	case proof.CTime.Add(time.Duration(proof.Cusec) * time.Microsecond).Before(service.minAuthenticatorTime):
		return nil, fmt.Errorf("the authenticator of %q dates from before the server started, and may be a replay", client)
	case !service.recordAuthenticator(now, request.EncryptedAuthenticator.Cipher):
		return nil, errors.New("the authenticator is a replay")
	}
	token, err := c.authenticator.accounts.newDomainToken(ticket.AuthorizationData, serviceKey)
	if err != nil {
		return nil, fmt.Errorf("ticket of %q: %w", client, err)
	}
	service.observeDomain(ticket.CRealm, token)
	return &Result{Token: token, ExpiresAt: expiresAt, Mechanism: "kerberos"}, nil
}

// buildReply returns the AP-REP token and replaces c.key with a new acceptor subkey.
func (c *kerberosContext) buildReply(request *messages.APReq) ([]byte, error) {
	c.key = types.EncryptionKey{KeyType: c.key.KeyType, KeyValue: make([]byte, len(c.key.KeyValue))}
	rand.Read(c.key.KeyValue)
	c.micFlags, c.sequenceNumber = gssapi.MICTokenFlagAcceptorSubkey, 1
	plaintext, err := asn1.Marshal(messages.EncAPRepPart{
		CTime: request.Authenticator.CTime, Cusec: request.Authenticator.Cusec, Subkey: c.key, SequenceNumber: c.sequenceNumber,
	})
	if err != nil {
		return nil, err
	}
	plaintext = asn1tools.AddASNAppTag(plaintext, asnAppTag.EncAPRepPart)
	encrypted, err := crypto.GetEncryptedData(plaintext, request.Ticket.DecryptedEncPart.Key, keyusage.AP_REP_ENCPART, 0)
	if err != nil {
		return nil, err
	}
	reply, err := asn1.Marshal(messages.APRep{PVNO: iana.PVNO, MsgType: msgtype.KRB_AP_REP, EncPart: encrypted})
	if err != nil {
		return nil, err
	}
	return encodeInitialToken(oidKerberos, func(b *cryptobyte.Builder) {
		b.AddUint16(tokenAPReply)
		b.AddBytes(asn1tools.AddASNAppTag(reply, asnAppTag.APREP))
	}), nil
}

func (c *kerberosContext) requiresMIC() bool { return false }

func (c *kerberosContext) computeMIC(message []byte) ([]byte, error) {
	token := gssapi.MICToken{Flags: gssapi.MICTokenFlagSentByAcceptor | c.micFlags, SndSeqNum: uint64(c.sequenceNumber), Payload: message}
	if err := token.SetChecksum(c.key, keyusage.GSSAPI_ACCEPTOR_SIGN); err != nil {
		return nil, err
	}
	return token.Marshal()
}

func (c *kerberosContext) verifyMIC(message, mic []byte) bool {
	var token gssapi.MICToken
	if token.Unmarshal(mic, false) != nil {
		return false
	}
	token.Payload = message
	isValid, _ := token.Verify(c.key, keyusage.GSSAPI_INITIATOR_SIGN)
	return isValid
}
