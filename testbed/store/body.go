package store

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"
)

const (
	contentHashHeader = "X-Amz-Content-Sha256"
	checksumHeader    = "X-Amz-Checksum-Crc32"
	maxObjectBytes    = 5 << 30
)

// verifiedBody is a decoded request body. It returns io.EOF only if its length, SHA-256, MD5 and
// CRC-32 are the ones that the request declares. Other checksum algorithms are ignored.
type verifiedBody struct {
	header    http.Header
	source    io.Reader
	trailer   *bufio.Reader // Nil unless the body is aws-chunked.
	size      int64
	readBytes int64
	md5       hash.Hash
	sha256    hash.Hash // Nil if the payload is unsigned.
	crc32     hash.Hash
}

func newVerifiedBody(request *http.Request, maxBytes int64) (*verifiedBody, error) {
	body := &verifiedBody{header: request.Header, source: request.Body, size: request.ContentLength, md5: md5.New(), crc32: crc32.NewIEEE()}
	switch contentHash := request.Header.Get(contentHashHeader); {
	case contentHash == "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		body.trailer = bufio.NewReader(request.Body)
		body.source = httputil.NewChunkedReader(body.trailer)
		var err error
		if body.size, err = strconv.ParseInt(request.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64); err != nil {
			return nil, errMissingLength
		}
	case strings.HasPrefix(contentHash, "STREAMING-"):
		return nil, errNotImplemented
	case contentHash != "UNSIGNED-PAYLOAD":
		body.sha256 = sha256.New()
	}
	if body.size < 0 {
		return nil, errMissingLength
	}
	if body.size > maxBytes {
		return nil, errEntityTooLarge
	}
	return body, nil
}

func (b *verifiedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.source.Read(buffer)
	b.readBytes += int64(byteCount)
	for _, digest := range []hash.Hash{b.md5, b.sha256, b.crc32} {
		if digest != nil {
			digest.Write(buffer[:byteCount])
		}
	}
	switch {
	case errors.Is(err, io.EOF) && b.readBytes == b.size:
		err = cmp.Or(b.verifyDigests(), io.EOF)
	case err != nil || b.readBytes > b.size:
		err = errIncompleteBody
	}
	return byteCount, err
}

func (b *verifiedBody) verifyDigests() error {
	checksum := b.header.Get(checksumHeader)
	if b.trailer != nil {
		trailer, err := textproto.NewReader(bufio.NewReader(io.LimitReader(b.trailer, 4096))).ReadMIMEHeader()
		if err != nil {
			return errIncompleteBody
		}
		checksum = cmp.Or(checksum, trailer.Get(checksumHeader))
	}
	if b.sha256 != nil && hex.EncodeToString(b.sha256.Sum(nil)) != b.header.Get(contentHashHeader) {
		return errContentHashMismatch
	}
	if contentMD5 := b.header.Get("Content-Md5"); checksum != "" && checksum != encodeDigest(b.crc32) || contentMD5 != "" && contentMD5 != encodeDigest(b.md5) {
		return errBadDigest
	}
	return nil
}

func (b *verifiedBody) readAll() ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, b.size+bytes.MinRead))
	_, err := content.ReadFrom(b)
	return content.Bytes(), err
}

func encodeDigest(digest hash.Hash) string { return base64.StdEncoding.EncodeToString(digest.Sum(nil)) }
