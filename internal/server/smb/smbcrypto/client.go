package smbcrypto

// NewClientCipher is NewCipher for a client: it encrypts requests and decrypts replies.
func NewClientCipher(id CipherID, material *KeyMaterial, sessionID uint64) *Cipher {
	c := NewCipher(id, material, sessionID)
	c.outbound, c.inbound = c.inbound, c.outbound
	return c
}
