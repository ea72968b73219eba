package auth

import (
	"bytes"
	encodingasn1 "encoding/asn1"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

type objectID = encodingasn1.ObjectIdentifier

var (
	oidSPNEGO            = objectID{1, 3, 6, 1, 5, 5, 2}
	oidNTLM              = objectID{1, 3, 6, 1, 4, 1, 311, 2, 2, 10}
	oidKerberos          = objectID{1, 2, 840, 113554, 1, 2, 2}
	oidMicrosoftKerberos = objectID{1, 2, 840, 48018, 1, 2, 2}
)

// Values of negState (RFC 4178 4.2.2).
const (
	stateCompleted  = 0
	stateIncomplete = 1
	stateRequestMIC = 3
)

const (
	tagInitialToken      = asn1.Tag(0x60) // [APPLICATION 0], constructed.
	maxMechanismListSize = 1024
)

func contextTag(number uint8) asn1.Tag { return asn1.Tag(number).ContextSpecific().Constructed() }

// parseInitialToken splits a GSS-API initial context token (RFC 2743 3.1).
func parseInitialToken(token cryptobyte.String) (oid objectID, body cryptobyte.String, ok bool) {
	ok = token.ReadASN1(&body, tagInitialToken) && body.ReadASN1ObjectIdentifier(&oid)
	return oid, body, ok
}

func encodeInitialToken(oid objectID, addBody cryptobyte.BuilderContinuation) []byte {
	var builder cryptobyte.Builder
	builder.AddASN1(tagInitialToken, func(b *cryptobyte.Builder) {
		b.AddASN1ObjectIdentifier(oid)
		addBody(b)
	})
	return builder.BytesOrPanic()
}

// addTaggedSequence adds [number] SEQUENCE { ... }.
func addTaggedSequence(builder *cryptobyte.Builder, number uint8, addElements cryptobyte.BuilderContinuation) {
	builder.AddASN1(contextTag(number), func(b *cryptobyte.Builder) { b.AddASN1(asn1.SEQUENCE, addElements) })
}

// BuildNegotiateHint returns the NegTokenInit2 that lists the enabled mechanisms (MS-SPNG 2.2.1).
func (a *Authenticator) BuildNegotiateHint() []byte {
	return encodeInitialToken(oidSPNEGO, func(b *cryptobyte.Builder) {
		addTaggedSequence(b, 0, func(b *cryptobyte.Builder) {
			addTaggedSequence(b, 0, func(b *cryptobyte.Builder) {
				if a.kerberos != nil {
					b.AddASN1ObjectIdentifier(oidMicrosoftKerberos)
					b.AddASN1ObjectIdentifier(oidKerberos)
				}
				b.AddASN1ObjectIdentifier(oidNTLM)
			})
			addTaggedSequence(b, 3, func(b *cryptobyte.Builder) {
				b.AddASN1(contextTag(0), func(b *cryptobyte.Builder) {
					b.AddASN1(asn1.GeneralString, func(b *cryptobyte.Builder) { b.AddBytes([]byte("not_defined_in_RFC4178@please_ignore")) })
				})
			})
		})
	})
}

// newMechanism returns nil if oid names no enabled mechanism.
func (e *Exchange) newMechanism(oid objectID) mechanism {
	switch {
	case oid.Equal(oidNTLM):
		return &ntlmContext{authenticator: e.authenticator, address: e.address}
	case e.authenticator.kerberos != nil && (oid.Equal(oidKerberos) || oid.Equal(oidMicrosoftKerberos)):
		return &kerberosContext{authenticator: e.authenticator}
	}
	return nil
}

// negotiationToken holds the fields of NegTokenInit and NegTokenResp, which share the tags 2 and 3.
type negotiationToken struct {
	firstField cryptobyte.String // The DER mechanism list of a NegTokenInit.
	token, mic []byte
}

func parseNegotiationToken(input cryptobyte.String, choice uint8) (parsed negotiationToken, ok bool) {
	var body, fields cryptobyte.String
	ok = input.ReadASN1(&body, contextTag(choice)) && body.ReadASN1(&fields, asn1.SEQUENCE) &&
		fields.ReadOptionalASN1(&parsed.firstField, nil, contextTag(0)) &&
		fields.SkipOptionalASN1(contextTag(1)) &&
		fields.ReadOptionalASN1OctetString(&parsed.token, nil, contextTag(2)) &&
		fields.ReadOptionalASN1OctetString(&parsed.mic, nil, contextTag(3))
	return parsed, ok
}

func encodeResponse(state int64, selected objectID, token, mic []byte) []byte {
	var builder cryptobyte.Builder
	addTaggedSequence(&builder, 1, func(b *cryptobyte.Builder) {
		b.AddASN1(contextTag(0), func(b *cryptobyte.Builder) { b.AddASN1Enum(state) })
		if selected != nil {
			b.AddASN1(contextTag(1), func(b *cryptobyte.Builder) { b.AddASN1ObjectIdentifier(selected) })
		}
		for index, value := range [][]byte{token, mic} {
			if len(value) > 0 {
				b.AddASN1(contextTag(uint8(2+index)), func(b *cryptobyte.Builder) { b.AddASN1OctetString(value) })
			}
		}
	})
	return builder.BytesOrPanic()
}

// spnegoContext is the acceptor of RFC 4178.
type spnegoContext struct {
	exchange      *Exchange
	mechanism     mechanism
	mechanismList []byte // As the client encoded it, which is what mechListMIC covers.
	isFirstChoice bool
	// result is set while only the client's mechListMIC is outstanding.
	result *Result
}

func (c *spnegoContext) accept(input []byte) ([]byte, *Result, error) {
	if c.mechanism == nil {
		return c.acceptInitial(input)
	}
	parsed, ok := parseNegotiationToken(input, 1)
	if !ok {
		return nil, nil, fmt.Errorf("%w: expected NegTokenResp", ErrMalformed)
	}
	if c.result == nil {
		return c.acceptMechanismToken(parsed, nil)
	}
	if err := c.verifyMechanismList(parsed.mic); err != nil {
		return nil, nil, err
	}
	return encodeResponse(stateCompleted, nil, nil, nil), c.result, nil
}

func (c *spnegoContext) acceptInitial(input []byte) ([]byte, *Result, error) {
	_, body, _ := parseInitialToken(input)
	parsed, ok := parseNegotiationToken(body, 0)
	c.mechanismList = bytes.Clone(parsed.firstField)
	var offered cryptobyte.String
	if !ok || len(c.mechanismList) > maxMechanismListSize || !parsed.firstField.ReadASN1(&offered, asn1.SEQUENCE) {
		return nil, nil, fmt.Errorf("%w: expected NegTokenInit", ErrMalformed)
	}
	var oid objectID
	for index := 0; offered.ReadASN1ObjectIdentifier(&oid); index++ {
		if c.mechanism = c.exchange.newMechanism(oid); c.mechanism == nil {
			continue
		}
		c.isFirstChoice = index == 0
		switch {
		case !c.isFirstChoice: // The optimistic token belongs to another mechanism.
			return encodeResponse(stateRequestMIC, oid, nil, nil), nil, nil
		case len(parsed.token) == 0:
			return encodeResponse(stateIncomplete, oid, nil, nil), nil, nil
		}
		return c.acceptMechanismToken(parsed, oid)
	}
	return nil, nil, fmt.Errorf("%w: the client offers no enabled mechanism", ErrLogonFailed)
}

// acceptMechanismToken names selected in its reply, so selected is nil after the first reply.
func (c *spnegoContext) acceptMechanismToken(parsed negotiationToken, selected objectID) ([]byte, *Result, error) {
	output, result, err := c.mechanism.accept(parsed.token)
	if err != nil {
		return nil, nil, err
	}
	if result == nil {
		return encodeResponse(stateIncomplete, selected, output, nil), nil, nil
	}
	if len(parsed.mic) == 0 && c.isFirstChoice && !c.mechanism.requiresMIC() {
		return encodeResponse(stateCompleted, selected, output, nil), result, nil
	}
	mic, err := c.mechanism.computeMIC(c.mechanismList)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: compute mechListMIC: %w", ErrLogonFailed, err)
	}
	if len(parsed.mic) == 0 {
		c.result = result
		return encodeResponse(stateIncomplete, selected, output, mic), nil, nil
	}
	if err := c.verifyMechanismList(parsed.mic); err != nil {
		return nil, nil, err
	}
	return encodeResponse(stateCompleted, selected, output, mic), result, nil
}

func (c *spnegoContext) verifyMechanismList(mic []byte) error {
	if !c.mechanism.verifyMIC(c.mechanismList, mic) {
		return fmt.Errorf("%w: mechListMIC does not match", ErrLogonFailed)
	}
	return nil
}
