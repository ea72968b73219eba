package store

import (
	"crypto/hmac"
	"net/http"
	"regexp"
	"strings"
	"time"
)

const maxClockSkew = 15 * time.Minute

var authorizationPattern = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=([^/]+)/\d{8}/([^/]+)/s3/aws4_request, ?SignedHeaders=([^,]+), ?Signature=(\w+)$`)

// verifySignature signs a copy of the request's signed parts and compares the result.
func (s *server) verifySignature(request *http.Request) error {
	match := authorizationPattern.FindStringSubmatch(request.Header.Get("Authorization"))
	signingTime, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
	if match == nil || err != nil {
		return errAccessDenied
	}
	accessKey, region, signedHeaders, signature := match[1], match[2], match[3], match[4]
	if accessKey != s.config.AccessKey {
		return errInvalidAccessKey
	}
	if time.Since(signingTime).Abs() > maxClockSkew {
		return errTimeSkewed
	}
	signed := &http.Request{Method: request.Method, URL: new(*request.URL), Host: request.Host, Header: http.Header{}}
	for name := range strings.SplitSeq(signedHeaders, ";") {
		switch name {
		case "host":
		case "content-length":
			signed.ContentLength = request.ContentLength
		default:
			signed.Header[http.CanonicalHeaderKey(name)] = request.Header.Values(name)
		}
	}
	err = s.signer.SignHTTP(request.Context(), s.getCredentials(), signed, request.Header.Get(contentHashHeader), "s3", region, signingTime)
	_, expected, _ := strings.Cut(signed.Header.Get("Authorization"), "Signature=")
	if err != nil || !hmac.Equal([]byte(signature), []byte(expected)) {
		return errSignatureMismatch
	}
	return nil
}
