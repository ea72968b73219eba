package smbcrypto

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

func decodeHex(t *testing.T, text string) []byte {
	decoded, err := hex.DecodeString(text)
	require.NoError(t, err)
	return decoded
}

func generateSequence(size int) []byte {
	sequence := make([]byte, size)
	for index := range sequence {
		sequence[index] = byte(index)
	}
	return sequence
}

func TestCMACMatchesRFC4493(t *testing.T) {
	mac := newCMAC(decodeHex(t, "2b7e151628aed2a6abf7158809cf4f3c"))
	message := decodeHex(t, "6bc1bee22e409f96e93d7e117393172aae2d8a571e03ac9c9eb76fac45af8e51"+
		"30c81c46a35ce411e5fbc1191a0a52eff69f2445df4f9b17ad2b417be66c3710")
	for size, expected := range map[int]string{
		0: "bb1d6929e95937287fa37d129b756746", 16: "070a16b46b4d4144f79bdd9dd04a287c",
		40: "dfa66747de9ae63030ca32611497c827", 64: "51f0bebf7e3b9d92fc49741779363cfe",
	} {
		tag := mac.computeTag(message[:size])
		require.Equal(t, expected, hex.EncodeToString(tag[:]), "message of %d bytes", size)
	}
}

func TestAcceleratedChainMatchesPortable(t *testing.T) {
	data := make([]byte, 200_000)
	for _, keySize := range []int{16, 32} {
		for _, size := range []int{0, 16, 32, 65536, 65552, len(data) - 16} {
			rand.Read(data)
			chain := newCBCMAC(data[:keySize])
			expected := block(data[100:])
			actual := expected
			chain.updatePortable(&expected, data[1:1+size])
			chain.update(&actual, data[1:1+size])
			require.Equal(t, expected, actual, "key of %d bytes, data of %d bytes", keySize, size)
		}
	}
}

// The expected values were computed with OpenSSL.
func TestCCMMatchesOpenSSL(t *testing.T) {
	nonce, plaintext, associatedData := generateSequence(11), generateSequence(37), generateSequence(32)
	for keySize, expected := range map[int]string{
		16: "3f9d27a8d24d377bc99102839785c46452e44653e5f3f27e8d45397d62f227721ae7e08fb843c63fcc3bea6d92e432d907714fa358",
		32: "73c113655e45b593b7fd1cbe14cad2d44cf59209b34ebc3232ef2369c9f9e27604466b5ca037d96d392b161e70ba704a4fc371012b",
	} {
		aead := newCCM(generateSequence(keySize))
		sealed := aead.Seal(nil, nonce, plaintext, associatedData)
		require.Equal(t, expected, hex.EncodeToString(sealed))
		opened, err := aead.Open(nil, nonce, sealed, associatedData)
		require.NoError(t, err)
		require.Equal(t, plaintext, opened)
	}
}

func newTestMaterial() *KeyMaterial {
	return &KeyMaterial{Dialect: wire.Dialect311, SessionKey: generateSequence(32)}
}

// The expected values were computed with OpenSSL from MS-SMB2 3.1.4.1.
func TestGMACNonceSeparatesRequestsRepliesAndCancels(t *testing.T) {
	for expected, header := range map[string]wire.Header{
		"6b9908adfe4443528ca275f75d949795": {MessageID: 7, Command: wire.CommandEcho},
		"63a2c8659251b504c15c1155b6544e03": {MessageID: 7, Command: wire.CommandEcho, Flags: wire.FlagResponse},
		"9c51495454e1f4cbce98464a4838c983": {MessageID: 7, Command: wire.CommandCancel},
	} {
		message := make([]byte, wire.HeaderSize)
		header.Encode(message)
		NewSigner(SigningGMAC, newTestMaterial()).Sign(message)
		require.Equal(t, expected, hex.EncodeToString(message[wire.OffsetSignature:]))
	}
}

func TestVerifyDetectsEveryChangedByte(t *testing.T) {
	for _, algorithm := range []SigningAlgorithm{SigningHMAC, SigningCMAC, SigningGMAC} {
		signer, message := NewSigner(algorithm, newTestMaterial()), generateSequence(101)
		signer.Sign(message)
		for index := range message {
			message[index] ^= 1
			require.False(t, signer.Verify(message), "%s, byte %d", algorithm, index)
			message[index] ^= 1
		}
		require.True(t, signer.Verify(message), algorithm)
	}
}

func TestSigningUsesOnlySixteenKeyBytes(t *testing.T) {
	message, truncated := generateSequence(64), newTestMaterial()
	truncated.SessionKey = truncated.SessionKey[:16]
	NewSigner(SigningCMAC, newTestMaterial()).Sign(message)
	require.True(t, NewSigner(SigningCMAC, truncated).Verify(message))
}

func TestDecryptDetectsEveryChangedByte(t *testing.T) {
	for id := CipherAES128CCM; id <= CipherAES256GCM; id++ {
		cipher, plaintext := NewCipher(id, newTestMaterial(), 7), generateSequence(70)
		cipher.inbound = cipher.outbound
		frame := append(make([]byte, TransformHeaderSize, 200), plaintext...)
		cipher.Encrypt(frame)
		require.False(t, bytes.Contains(frame, plaintext[:8]), id)
		for index := transformTagOffset; index < len(frame); index++ {
			changed := bytes.Clone(frame)
			changed[index] ^= 1
			_, ok := cipher.Decrypt(changed)
			require.False(t, ok, "%s, byte %d", id, index)
		}
		sessionID, _ := ParseTransformHeader(frame)
		require.EqualValues(t, 7, sessionID)
		actual, _ := cipher.Decrypt(frame)
		require.Equal(t, plaintext, actual, id)
	}
}

func BenchmarkProtect(b *testing.B) {
	for _, size := range []int{192, 1 << 20} {
		message := make([]byte, size, size+TransformSlack)
		run := func(name any, protect func([]byte)) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					protect(message)
				}
			})
		}
		for algorithm := SigningHMAC; algorithm <= SigningGMAC; algorithm++ {
			run(algorithm, NewSigner(algorithm, newTestMaterial()).Sign)
		}
		portable := newCMAC(generateSequence(16))
		portable.chain.roundKeys = nil
		run("AES-128-CMAC-portable", func(message []byte) { portable.computeTag(message) })
		for id := CipherAES128CCM; id <= CipherAES256GCM; id++ {
			run(id, NewCipher(id, newTestMaterial(), 1).Encrypt)
		}
	}
}
